# The zone in which a page shows a date

## Problem

An offer's date is an instant or a local time. A user compares it with a flyer, and retypes it as a day (K585).

## Options

| Option | Outcome |
|---|---|
| Store the zone with each offer | Exact for new offers, after `upgrade finalize`. Stores of 0.4 refuse an unknown field, and the log, the snapshot and the settings would all change. Existing offers would still need another rule |
| Infer the offset at which the instant is a midnight | An offset is wrong across a clock change, and 18:00 UTC would become a day at +06:00 |
| The browser's own zone | Wrong for a head office outside the stores' zone |
| Candidates: the stores' zones, the zone last entered in this browser, UTC | Chosen. It changes no format, and covers existing offers |

A date is shown as a day of the first candidate in which it is a midnight, and otherwise with its time in the first candidate.

## The form

The form shows both dates in the zone of its field, and reads them in it, so another zone moves both. A date that names its own zone stays.
The field is empty if the dates disagree, if only UTC is left for a time that is no midnight there, or if no date is a midnight and several zones are possible.
An edited date then needs a zone, and none is guessed.

A form that returns keeps its first zone. Choosing it again would mark unchanged dates as "changed meanwhile" once the browser remembers a new zone.

A date that was entered in a zone outside the candidates appears, correctly converted and labelled, in the first candidate. The user sees a time of day
where the flyer has none, but the page cannot name the original zone.
