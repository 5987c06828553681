# Logged time

## Problem

The upload interval and budget periods need a time in the state machine. One clock that is years ahead must not renew
budgets or, because logged time is monotone, block uploads for years afterwards.

## Options

| Option | Failure |
|---|---|
| The leader's clock | One wrong clock moves it |
| The median of the latest reports | Two clocks that are wrong at different times add up, if the first replica died while wrong |
| Count ticks | Loses the length of an outage, so every store is `too_early` after one |
| **The majority-th largest of the recent reports** | Chosen. A report expires after 50 ticks |

Three additions came from walking through fault schedules, not from measurements:

- With one replica dead and one clock behind, the majority-th largest report never advances. A replica whose clock is
  behind logged time reports logged time plus half a tick. Adding the elapsed time instead overshoots: after an outage
  the others have already advanced logged time, and the same interval is counted twice.
- After a whole-cluster outage, the first grants would be dated before the outage. A replica refuses requests until logged
  time is within 3 s of its clock. It gives up after 2 s of committed ticks, because then its own clock is the wrong one.
- A single replica has no second opinion. While it runs, its monotonic clock bounds forward jumps. At its start, an outage
  and a wrong clock look the same, so the wall clock is trusted and the store's own ledger is the remaining guard.

## The half tick added up

The first rule reported *current* logged time plus half a tick whenever the clock was behind it, even by 30 ms. That report
is ahead of real time, and with two fast clocks of five it is the third. The other correct clocks are then behind too, and
each adds its half tick: up to 1.45 times real time, without end. The step now starts from the logged time that the replica
saw one interval *earlier*, so steps overlap instead of adding up, and a clock within one interval reports itself. Lead over
an hour, in 32 simulated runs: 0.0 s.
