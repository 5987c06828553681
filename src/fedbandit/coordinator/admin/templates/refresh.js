// Replaces only the elements that have changed, so that the scroll position and the search field stay.
async function refreshPage() {
  const notice = document.getElementById("stale");
  try {
    const url = location.origin + location.pathname + location.search;
    const response = await fetch(url, { signal: AbortSignal.timeout(20000) });
    if (response.redirected) return location.assign(response.url); // The session has ended.
    const main = document.querySelector("main");
    const page = new DOMParser().parseFromString(await response.text(), "text/html");
    notice.hidden = response.ok || main.querySelector("#error") !== null;
    if (!response.ok) return;
    if (main.querySelector("#error")) main.replaceChildren(...page.querySelector("main").children);
    for (const element of page.querySelectorAll("[data-live]")) {
      const shown = document.getElementById(element.id);
      if (shown && !shown.isEqualNode(element)) replaceContent(shown, element);
    }
  } catch {
    notice.hidden = false;
  }
}
// The keyboard's focus moves to the new link that has the same target and text.
function replaceContent(shown, element) {
  const focused = shown.contains(document.activeElement) ? document.activeElement : null;
  shown.replaceChildren(...element.childNodes);
  const links = focused ? [...shown.querySelectorAll("a")].filter(link => link.href === focused.href) : [];
  (links.find(link => link.text === focused.text) ?? links[0])?.focus({ preventScroll: true });
}
setInterval(refreshPage, 30000);
// Connected stores confirm a change within seconds.
for (const delayMs of [2000, 5000, 10000, 20000]) {
  setTimeout(() => document.querySelector("[data-pending]") && refreshPage(), delayMs);
}
