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

## The rules as built

The state machine reads no clock. Each replica logs its own once a second, and logged time is the latest that a majority
has reached. Before the first view, a majority of three or five can set back the time of `init`. After it, only
`time correct` can: it raises the view's `time_correction_number`, and a store that sees a higher one adopts the view's time. If a majority starts with clocks ahead, logged time jumps and the coordinator's period may
end early, but the store's own period still binds. A single replica refuses a jump of over 7 days.
A bare majority follows its slowest clock, and fewer replicas cannot advance it. A view's `disputed_lag_s` then says how far the next clock is ahead.

Periods start at multiples of `renew_every_days` after `fedbandit init`, and after a change of it, at multiples from the start
of the period that was current. A step back moves them with it. A reservation is charged to the period that it
names, or to the last one charged if that is later.

Time runs on a monotonic clock that includes a suspend (on Linux), and each view corrects it. Against both earlier views and the wall clock, a view
sets it back by at most 5 s, unless a drift of 1% explains the difference or the operator has corrected the time. If the only two running replicas' clocks disagree, a store
whose time is within a minute of the later one keeps it. Otherwise the wall clock matters only
to TLS, and between a boot and the next view; a constant error is harmless unless the clock is over 35 days slow.
A downtime of over 3 days ends offers and ages the view, but not the store's evidence.
