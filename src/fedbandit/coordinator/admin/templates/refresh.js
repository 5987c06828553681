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
      if (shown && !shown.isEqualNode(element)) shown.replaceChildren(...element.childNodes);
    }
  } catch {
    notice.hidden = false;
  }
}
setInterval(refreshPage, 30000);
