// The catalogue stores no time zone, so the browser remembers the last one entered, and the pages show dates in it.
addEventListener("change", ({ target }) => {
  if (target.name !== "time_zone" || !/^[\w+-]+(\/[\w+-]+)+$/.test(target.value.trim())) return;
  document.cookie = `__Host-fedbandit-time-zone=${target.value.trim()}; Path=/; Max-Age=31536000; Secure; SameSite=Lax`;
});
// A double-click's second submission would cancel the first, whose reply has the change's warnings or a new cookie.
let lastSubmission = null;
addEventListener("submit", event => {
  const isRepeated = lastSubmission?.submitter === event.submitter && event.timeStamp - lastSubmission.timeStamp < 700;
  if (isRepeated) event.preventDefault();
  else lastSubmission = event;
});
// A system's double-click time can exceed that of ignore-pointer in style.css.
addEventListener("click", event => {
  if (event.detail > 1 && event.target.closest("form[method=post] :is(button, .choice)")) event.preventDefault();
});
// The browser itself refuses a reversed range of days, so the form stays.
addEventListener("input", ({ target }) => {
  const { first_day: firstDay, last_day: lastDay } = target.form?.elements ?? {};
  if (firstDay && lastDay) lastDay.min = firstDay.value;
});
