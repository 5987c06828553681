# Leads that were refuted

## Replication

- A crashing follower moves the leadership at each start, without harm: in 12 restarts within 60 s, the longest gap between
  acknowledgements was 0.3 s, and the estimates were current at the end.
- Three voters of five members need no fence or replacement: a damaged one is repaired by a snapshot, and the new members join without an
  absent one (`test_damaged_voter_is_repaired_while_two_new_members_have_not_joined`).
- Partitions during growth: two runs under load, with eight partitions each from the first join on, lost nothing. All five served within 6 s afterwards.
- Admission under overload: in one storm of 4,000 stores with a restart of all replicas on two cores, the third served 1 s after the majority.
  One storm without a fault caused no election.
- Repeated leader changes do not starve the estimates, because a former leader finishes and logs its run. With a full evidence table and
  67 changes in 150 s, the last run was at most 9 s old.
- A leader that reaches no control port does admit no restarted follower, but that breaks no promise. The other two served with gaps under 0.4 s,
  and the third 7 s after the partition had ended.

## Restores

- By the code, a masked resend needs no correction after slow clocks: its rows come from the replayed batch, with their original time.
- A new increment that is merged under slow clocks does keep logged time, 3,000 s early in one simulated run. That breaks no promise:
  it is counted once, and evidence is never dated after logged time.

## Clients

- `request_sync()` does add at most three connections to a request, as documented, and none once a reply has started. The request then ends at
  its timeout, after 36 s with a call every second and the longest timeout, and the next step still cancels the backoff.
- A redemption does not make a terminal notice a dead connection earlier. Reports have their own, whose failure leaves checkouts online
  (`test_reports_affect_neither_refreshes_checkouts_nor_the_departure`).
- Load did not prolong an offer: with nine busy processes on three cores, none of 12 offers was served after its end.
- The uploads' own backoff delays nothing after an outage: in three simulated ones, the recall and the acknowledgement came within 1 s of `request_sync()`.
  It remains only while downloads succeed and uploads fail. Cancelling it would send the failing upload before the requested download.
- `late_redemption_count` does count against a shortened window, as intended: it shows whether the current window is too short.

## Learning

- `Rankings.build_segment_ranking` no longer swallows an error: it reads the logged summaries, decodes no model and has no handler.
- An offer with one masked increment lacked an estimate because its store was alone in its slot. An unmasked one does too ([K96](bugs/k96-include-masked.md)).
- A recovered offer did not reach 17% for a true 12%. In 18 simulated chains with dips of one to four days, no interval lay above the truth, and the highest rate was 14%.
- A valuable offer that is never redeemed, with a 30-day window, does take almost all checkouts for three days. Until then it shows
  the same evidence as a best offer with a delay of three days, which gets as many. Its share then falls to a third, and to 0 on day 6.
- `offers retire` and a new import erase no evidence in a store. In a trace, an unredeemed offer kept its 328 decisions, and had a rate of 0.70% after 0.68%.
  The model lacks a returned offer at first, so its prior differs slightly, and its index can pass the leader's. That happened in 23 of 60 stores,
  mostly for under 25 checkouts, whereas a new offer took up to 276 of 300. A pause changed the leader in 10 of 60.
- With a fixed delay of 7 days, none of 40 simulated stores earned under 98% on any day from the 15th on. With half of the reports in one batch
  after 20 days, 1 of 1,000 store-days was under 80%. Rates were constant in both.

## CSV

- Needless quotes in `segments` are part of the name, as in 0.2.0, so that a segment named `"city"` keeps its offers
  (`test_quoted_segment_can_contain_a_separator`).
- A one-word title above `offer_id,end` is refused only if it has the format of the file's IDs, such as `recalls` above `tea`. It then equals a
  row that sorting has moved, and the error says to delete it. `Recalls` is ignored with a warning.
- By the code, a proxy that limits a connection's age needs no short holds. Each cut costs one download, after which the store holds again; short holds would cost more.
