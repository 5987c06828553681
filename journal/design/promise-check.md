# An independent check of the promises

## Problem

`tests/faults` was written with the product, so both can share a wrong belief. An independent tester (a model) therefore listed the
promises of the README and of `docs/`, read the code behind them, and wrote `experiments/promise_check`. It imports nothing from `tests`.

```sh
python -m experiments.promise_check DIRECTORY --seed 1   # also --replicas, --gateways, --distributed, --no-restores
```

## Design

It runs `fedbandit serve`, `gateway`, `aggregator serve` and `agent`, ten stores with the library, and six terminals at three agents, on loopback and in real time.
Each process and each link has its own thread of faults, so they overlap freely, unlike the rounds of `tests/faults`. Three operators run the CLI meanwhile.

| Target | Faults and changes |
|---|---|
| Replicas | Killed, paused, restarted, cut off, a wrong clock; an empty or an old disk; restores with and without `settings.backup`, two in a row, and forced starts, with a replica that starts late |
| Gateways, the aggregator, terminals | Killed, paused, restarted; a gateway is removed while it runs |
| Links of stores, terminals and gateways | Silent, one way, refused or flaky. 4% of the stores' replies are lost |
| Stores and agents | The same as gateways, and killed while they handle a grant or an acknowledgement |
| Their state, in six stores | Wiped or rolled back while stopped or running, only the database lost or rolled back, absent for a while, cloned |
| Operators | Recalls, flyers of capped and dated offers, higher and lower caps, retirements, values, budgets, moves, a revoked token, backups |

| Promise | Check |
|---|---|
| P1, P2 | Each store has its own segment. The checksum of each view, and each replica's final totals, must equal a sum of its increments that has every acknowledged one. Acknowledgements repeat. No reply is older than one that any store had before the request, and no decision older than the last |
| P3 | A plan's decisions leave a store in one sequence of bytes, after their grant. The costs of each customer's increments stay within the budget, with and without renewal |
| P4 | No decision takes 1 s or sends a request. A store's view age fits an exchange that delivered that view. `max_view_age_s` holds |
| Recalls | Never served from a later view, nor 30 s after the last fault, whether or not that was a replica's |
| Print cap | At each print, the tally of all terminals and stores is within the cap |
| Others | Confirmed changes survive, revoked tokens and gateways get nothing, outcomes are in the final state, logged time is right, uploads resume, no coupon code repeats, no process fails |

**Each check can fail.** After a clean run, the history is falsified in 28 ways, and the matching check must report each. With `--planted-bug trusts_copies`,
which takes a copied state for the original, the terminals printed 7 coupons too many in 100 s.

- **Most capped offers are for one store.** With chain-wide caps only, the prints that other stores forfeit would hide an excess.
- **A plan is a random set of seven offers.** That identifies its customers in any copy of the state, without a file beside it.
- **A masked increment pays so much that its noise is 0,** so distributed privacy has exact totals too.

## What it does not cover

- A test planner seals every few seconds, and the recorder wraps the transport. The product's planner, the amount of noise, redemption caps and the JavaScript terminal do not run.
- It has no power loss, no full or slow disk, no storm and no growth or upgrade. It does not time planned restarts.
- A run lasts minutes, and a link is cut for at most 15 s at a time.
- After a restore, a view of a store with a replaced state is only bounded if no prefix of its increments explains it, but its final totals are solved exactly. Its outcomes count only from the last replacement.

## Finds

| Find | Result |
|---|---|
| `TerminalClient.close()` raised `ValueError` when its agent was silent | [Fixed](../bugs/terminal-close-timeout.md) |
| While a restore hid its grants, a cap could be lowered below them (by reading) | Fixed in 3235ca27 |
| A single replica on an old copy of its whole disk granted again what an absent store held: 136 prints of 100 | A limit, which `docs/limits.md` lacked |
| An offer that a restore lost, added again with a cap of 20, was printed 39 times from a store's old quota | The same. No surviving record knows that quota |
| At the limit of all its grants, 9 million ε, a store lost an increment in a restore | [Fixed](../bugs/lifetime-limit-after-restore.md) |
| A checker of `tests/faults` failed on a correct clone | [Fixed](../bugs/view-age-checker-with-clones.md) |

## Final runs

The product was that of commit `9180a9f6`. Three runs of `tests.faults` and one or two of this check ran at once, on 13 cores of a shared 32-core virtual machine.
No seed had been used before.

`python -m tests.faults --stores 16 --gateways 2 --restores --duration 420`, with print caps:

| `--replicas` | `--privacy` | `--seed` | Faults | Requests | Increments | Capped prints | Violations |
|---|---|---|---|---|---|---|---|
| 1 | `local` | 850010 | 135 | 31,982 | 5,717 | 169,568 | 0 |
| 1 | `distributed` | 850015 | 127 | 29,687 | 5,254 | 185,925 | 0 |
| 3 | `local` | 850030 | 100 | 50,813 | 7,179 | 109,446 | 0 |
| 3 | `distributed` | 850035 | 54 | 23,531 | 4,096 | 66,098 | 0 |
| 5 | `local` | 850050 | 75 | 40,708 | 6,983 | 86,716 | 0 |
| 5 | `distributed` | 850055 | 71 | 27,370 | 4,718 | 82,600 | 0 |

`python -m experiments.promise_check`. It counts a fault for each process or link, so its counts are higher:

| | 1 replica | 3 replicas | 5 replicas |
|---|---|---|---|
| Options | `--seed 8601 --gateways 1 --distributed` | `--seed 8603` | `--seed 8605 --no-restores` |
| Seconds of faults | 2 × 180 | 2 × 180 | 240 |
| Faults; restores and forced starts | 514; 13 | 502; 5 | 350; 0 |
| Operators' commands | 112 | 110 | 131 |
| Requests; acknowledged increments | 4,542; 475 | 4,245; 543 | 3,787; 491 |
| Checkouts; the slowest in ms | 71,504; 89 | 73,959; 199 | 43,926; 122 |
| Capped prints; offers printed; those exactly at their cap | 6,326; 93; 15 | 11,896; 145; 53 | 16,982; 224; 40 |
| Recalls and retirements; the longest delay after a fault in s | 133; 4 | 131; 5 | 224; 2 |
| Checksums that were exact; only bounded | 1,625; 0 | 1,580; 131 | 1,978; 0 |
| Outcomes audited; accounts wholly spent | 22,520; 36 | 22,490; 39 | 13,447; 46 |
| Violations | 0 | [One lost increment](../bugs/lifetime-limit-after-restore.md), in 16 views and 3 replicas' totals | 0 |
| Falsified histories detected | 28 of 28 | Not tried | 28 of 28 |

The first run with five replicas, of 2 × 180 s, ended before its final audit: an injector set the attributes of a file that the store had just deleted.
Its 512 faults and 74,977 checkouts had no violation in the checks that need no final state. It was repeated with the same seed, and is not in the table.

## What failed in the check itself

- A store with a revoked token gets no recall, and a clone without `offers.initial` has no offer before its first view. Both are documented.
- Three runs on three shared cores starved each other. A kill was recorded over 2 s after it happened, so the outcomes that it lost looked older than they were, and one decision took 1.02 s.
  A kill now has a start and an end. The limit of 1 s stayed, and each run gets its own cores.
- A paused replica died without a log line. It had got SIGHUP when the shell that started the run exited, which a paused `sleep` reproduced. Each process now has its own session.
- `gateways remove` deletes the gateway's directory, so a gateway runs from a copy.
- After the first restore, a wiped store without renewal shares nothing more, which left few uploads from copies. Three such stores now renew their budget every 43 s.
