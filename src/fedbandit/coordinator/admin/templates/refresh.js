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
    const previousButtons = describeButtons();
    for (const element of page.querySelectorAll("[data-live]")) {
      const shown = document.getElementById(element.id);
      if (shown && !shown.isEqualNode(element)) replaceContent(shown, element);
    }
    // A click that was aimed at the previous rows must not reach the new ones. See ignore-pointer in style.css.
    if (describeButtons() !== previousButtons) document.querySelector("form.rows").getAnimations()[0].play();
  } catch {
    notice.hidden = false;
  }
}
function describeButtons() {
  const buttons = [...document.querySelectorAll("form.rows button")];
  return JSON.stringify(buttons.map(button => [button.name, button.value, button.getBoundingClientRect()]));
}
// The keyboard's focus moves to the new link that has the same target and text, or to the button with the same action.
function replaceContent(shown, element) {
  const focused = shown.contains(document.activeElement) ? document.activeElement : null;
  shown.replaceChildren(...element.childNodes);
  const isSame = control => ["href", "name", "value"].every(key => control[key] === focused[key]);
  const controls = focused ? [...shown.querySelectorAll("a, button")].filter(isSame) : [];
  (controls.find(control => control.text === focused.text) ?? controls[0])?.focus({ preventScroll: true });
}
if ("refreshed" in document.body.dataset) {
  setInterval(refreshPage, 30000);
  addEventListener("pageshow", event => event.persisted && refreshPage()); // Back can show a page from memory.
  // Connected stores confirm a change within seconds.
  for (const delayMs of [2000, 5000, 10000, 20000]) {
    setTimeout(() => document.querySelector("[data-pending]") && refreshPage(), delayMs);
  }
}
