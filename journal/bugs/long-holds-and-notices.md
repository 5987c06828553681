# What long holds, notices and the event journal broke

An independent tester (a model) ran three replicas with stores of this version and of 0.3.0 through weekly flyers of 300 offers,
recalls, a restore, slow and flapping links, and killed or paused processes. Every store converged and no recall was undone.
Reading the code then gave these faults, none of which those runs had shown.

| Fault | Cause | Fix |
|---|---|---|
| Lowering `max_view_age_s` withdrew the offer from online stores for up to 10 minutes | A notice that only restricts brings no view, and keeps the download's time | Such a change is no pure recall, so the store fetches the view |
| An abandoned hold counted as a contact up to 15 minutes later, and restored the store's old version and flags | The core recorded every forwarding of a request | A hold gets one ticket. Its second forwarding is answered, and records nothing |
| Stores stayed `outdated` after a change that left their catalogue equal | The change cleared confirmations and ended no hold. Holds of 20 s had hidden that | A group's key has the confirmation's revision |
| A recall stalled the core if segments had different offers | One callback computed every segment's patch | Below |
| A crash repeated up to a second of the decision log | Lines are written before their commit, and the replay logged them again | The first write skips what the file's tail has |
| An unreadable journal made the store ignore its database | One error path served both | It counts as deleted |

Confirming again from a hold that is checked a second time would have needed no reply. It was rejected: a paused replica can miss a
change and its reversal, and would then confirm a store that has the catalogue from between them.
Not logging replayed events at all was rejected too, because their later outcomes would name decisions that the log lacks.

## The recall's stall

One replica with two workers on three cores, 128 segments with different offers, 2,000 offers, one hold for each segment, three recalls each:

| | Until the last notice | Longest other request |
|---|---|---|
| Before | 2.3-2.5 s | 2.2-2.4 s |
| After | 1.4-1.6 s | 0.07-0.10 s |

- Decoding only the changed offers to see whether a change withholds one: 2.7 s of the core's time become 1.6 s.
- Filling the caches in slices of 10 ms before the quorum read: the stall goes, and the total stays.
- Reserving cache space for the current catalogues: a second worker's report took 2.3 s again, and an idle report for stores of 0.3.0
  0.4-0.5 s. Both now take under 0.01 s.

The rest is `limit_to_store`, the encoding and the patch for each segment. Requests that are not held still do that work for their own segment.
