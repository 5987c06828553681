# Budgets that head office reports are in force (K306, K307, K208)

## Problem

A budget has two halves: the coordinator's account and `[privacy]` in `store.toml`. The stricter one binds. Independent
testers (models) found that `set-budget --renew-every-days` changed only the first, so `status` announced a renewal that
no store made. New stores took their budget from `admin.toml`, which `set-budget` never changed.

## Options

| Question | Option | Result |
|---|---|---|
| The budget of new stores | `admin.toml` alone | Wrong after a change from another directory or through the API |
| | That of most stores | Needs no state, but an exception for a pilot would become the default. Kept only for chains from 0.3.0, until their next `set-budget` |
| | **A logged default** | Chosen. It is in the settings, so it survives a restore, and it conflicts with an import that was planned before it |
| What is in force | Compare head office's copies of the files | Says nothing about delivery |
| | **Each download states the file's limit and period** | Chosen. They are configuration, so they reveal nothing. They are logged only when they change |
| Delivery | The store follows the view | The coordinator could raise a budget |
| | `write-configs` copies the coordinator's limits | The same, one step later: a routine certificate rotation would deliver whatever the coordinator claims |
| | **`set-budget` writes the files and records the values** | Chosen. `write-configs` takes from the coordinator only what is stricter |

A value in a file that equals neither the record in `tokens.sqlite` nor the coordinator's counts as edited, and stays
unless `set-budget` is stricter. Files are written before the record. In the other order, a crash between the two would
make every old value look edited.

`init` does not prompt for a period, because that would block scripts on a terminal, and it does not default to one,
because renewal weakens the lifetime guarantee. It states the consequence and the command.

## Costs

- With 120,000 stores, `set-budget` takes 29 s (one run, one replica, three shared cores), mostly for the files.
- A budget that was raised through the API or in another directory needs `set-budget` here too. `write-configs` says so.
- A store counts its own period from its first start, so `status` gives the earliest renewal, not each store's.
