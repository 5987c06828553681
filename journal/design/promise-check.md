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
| A checker of `tests/faults` failed on a correct clone | [Fixed](../bugs/view-age-checker-with-clones.md) |

## What failed in the check itself

- A store with a revoked token gets no recall, and a clone without `offers.initial` has no offer before its first view. Both are documented.
- Three runs on three shared cores starved each other. A kill was recorded over 2 s after it happened, so the outcomes that it lost looked older than they were, and one decision took 1.02 s.
  A kill now has a start and an end. The limit of 1 s stayed, and each run gets its own cores.
- A paused replica died without a log line. It had got SIGHUP when the shell that started the run exited, which a paused `sleep` reproduced. Each process now has its own session.
- `gateways remove` deletes the gateway's directory, so a gateway runs from a copy.
- After the first restore, a wiped store without renewal shares nothing more, which left few uploads from copies. Three such stores now renew their budget every 43 s.
