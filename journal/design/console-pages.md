# Workbooks, settings forms and the pages of the stores

## Problem

Flyers had to be saved as CSV, the campaign's dates and the users needed a terminal, the list of stores ended after 100
rows, and a recall showed one number.

## Workbooks

| Option | Why not, or why |
|---|---|
| python-calamine | Its cells have no number format, so `007` in the format `000` would become 7. Judged from its API, and not timed |
| openpyxl, normal mode | It allocates every cell of a merged range |
| openpyxl, read-only mode | It hides merged ranges, and a formula without a result looks like an empty cell. Either silently drops an `end` or a cap |
| Convert the sheet to CSV text | The stored number 1.234 would become ambiguous, or 1234 under `--decimal-mark ,` |
| **openpyxl's private sheet parser, and typed texts** | Chosen, with the version pinned below 3.2. `NumberText` and `InvalidText` pass through the CSV parsers, so each rule exists once |

10,000 rows of seven columns take 3.9 to 4.6 s of CPU on a busy host. A thread would hold the GIL of a small chain's core
for that long, so each upload gets a process, with 1 GiB and 45 s. Its imports cost 0.5 s, also for a CSV file.

Wrong guesses:

- That the declared sizes bound the work. `ZipFile.read` decompresses up to 1 GiB before it truncates, so the parts are
  copied with bounded reads.
- That 32 MiB bound the time. Empty XML elements compress 1,000 times, and two files with 1.8 million of them took 31 s,
  one under tracemalloc. The limits on the ratio and on the tags now refuse both before they are parsed.
- That a formula has a result or none. XlsxWriter stores 0, and asks for a calculation at the next load.

Variants of one flyer, as people and programs save it: of 67 workbooks, 42 gave the same offers, 12 were refused with their
cause, and 13 had changed text. Only a tag with a final period or in full-width letters passes `offers check` unnoticed, and the import
refuses a tag that no store has.

## A new user's token

| Option | Why not, or why |
|---|---|
| Random, and shown once | After a leader change, "Submit again" would add a user whose token nobody knows |
| Random, in a hidden field of the form | Every unsubmitted page would hold a future credential |
| A keyed hash of the command ID, shown after a redirect | The browser's history and its old cookie would give the token away |
| **A keyed hash of the form's nonce under the cookie, shown in the reply** | Chosen. A repeat shows the same token on any replica, and none stores it |

## Recalls

The page counts the stores that have confirmed the *current* offers. A later change therefore restarts the count, and an offline
store that has the recall is listed again. The error is always on the safe side. An exact count needs each store's last confirmed
revision in the state.

## Speed

`python -m benchmarks.console_pages`: 120,000 stores, 2,000 offers, 256 segments. Three replicas share two cores of a host
whose load is 30 to 50. Median (worst) of five in seconds. The versions ran in this order, not alternately, so
differences below a factor of two are noise.

| Version | Outdated stores | Search | Out of budget | Count after a pause |
|---|---|---|---|---|
| A copy of the state for each page. Three stores upload without a pause, which fills both cores | 0.36 (1.01) | 0.29 (0.59) | 0.88 (2.15) | 3.8 (4.0), with the pause and the list |
| No copy. The report process encodes the catalogues ahead. From here on, 20 uploads a second | 0.23 (0.30) | 0.19 (0.24) | 0.27 (0.43) | 0.99 (1.57) |
| 10 ms between two encodings, in two runs | 0.18 (0.30), 0.26 (0.31) | 0.10 (0.19), 0.12 (0.15) | 0.22 (0.27), 0.20 (0.31) | 0.31 (1.22), 0.60 (1.23) |
| A cleared confirmation needs no encoding | 0.17 (0.17) | 0.09 (0.12) | 0.23 (0.29) | 0.32 (0.82) |

In CPU time alone, a search takes 0.05 s, the outdated stores 0.10 s, and the 256 catalogues 0.5 s after each change.
Encoding them with `sleep(0)` in between made the page slower, because each of its 240 steps waited for one.

The page of results misses 0.5 s: 1.0 to 1.9 s, and 0.7 s with 8 segments. Its summary of the stores takes 0.43 to 0.69 s of CPU in
Python loops, and the rankings of 256 segments 0.4 s.

## What screenshots showed

An end entered as 2030-01-01 came back as `2030-01-02T00:00:00Z`, 14 days as `1209600.0`, and a pause as
`is_paused false -> true`. On a phone, the focus on an invalid field scrolled its error away. A pause on page 7 led back to page 1.

One browser test failed while the checkout was updated under its running replicas. Jinja reloads changed templates, which then name
paths that the running code lacks. The failure did not recur in nine further runs, so that cause is inferred from the times. An
upgrade in place has the same effect, so templates are now read at the start.

## Next

1. Summarize the stores from the columns of `AccountTable`.
2. Encode each offer once, and join the bytes for each segment. The core would gain as much at each recall.
3. Workbooks of stores and of totals. The client's distribution shares those readers, and lacks openpyxl.
4. A time zone for the chain, in which the pages show dates.
