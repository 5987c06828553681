# Correcting logged time (K219, K220, K221)

## Problem

Logged time never decreased. One start of a single replica with its clock a day ahead ended offers for good, and its
corrected clock then needed two days at half speed to catch up. A clock that was two days behind needed 20 days at 1.1
times real time. Two replicas whose clocks disagree follow the slower one. In each case the replicas' inputs equal those
of a history in which the other reading is right, so no rule of theirs can decide. The operator's clock is a new input.

## Options

| Option | Result |
|---|---|
| Follow a single replica's clock at once | One wrong jump ends offers, as before `logged-time.md` |
| Keep logged time, and log an offset for offers | Views, increments, estimates and reports would each need the translation. After an error of a year, logged time would run at half speed for two |
| Step logged time, and hold budget periods at their highest time | After an error of a year, nothing renews for a year |
| **Step logged time, and the chain's creation with it** | Chosen. The chain's age never decreases, so periods, sequence bounds and hours of spending continue at their normal speed |

A step back also moves the recorded times that would lie in the future: evidence, contacts, next grants and waiting
cohorts. Clamping them would date a whole day's rows at one instant. Moving all times would make older rows too old.

## What else had to change

- A replica whose clock is behind reports logged time plus half a tick. Such a tick, in flight during the correction,
  would undo it. Ticks now name the correction that they follow, and others carry no time.
- A store does not let one view overrule both its wall clock and an earlier view. A higher number in the view lifts that
  rule once. The number is at least the time in seconds, so that a correction after a restore does not reuse one.
- The estimator's token bucket and warm start hold times. The estimator process restarts, and a run in flight is dropped.
- The receiving replica refuses a time that is over a minute from its own clock. A wrong laptop or a delayed request
  therefore changes nothing. The command also refuses while most clocks are ahead, because their next ticks would undo it.
- A restore of an older backup repeats the last correction. The first version took the record with the highest time for
  the last one, which is the wrong one after a mistaken step forward.

## What remains

Until the operator acts, time stays wrong; `status` and the clock alert show it. A period that a wrong clock ended stays
ended at the coordinator, and the store's own period still binds. Stores on 0.3.0 follow a step back at once only if their
own wall clock agrees.
