# K448: a link that dropped every connection within the size of a model delivered no view

- **Found by** an independent reader (a model), among the documented limits. Such a store got no new offer and no acknowledgement either, because both need a complete view.
- **Cause.** Only the catalogue had parts.
- **Fix.** Once a store of catalogue format 3 has lost a reply, a model that exceeds its `max_part_bytes` comes in parts, through the fields that patches use.
- **Test.** `test_view_and_acknowledgement_arrive_on_a_link_that_loses_every_whole_model`.
- **Cost.** A new model starts the parts again, so a launch's frequent models can delay such a store's view until they slow down. A grant of quotas is still sent whole, in a reply of its own.
- **Still open** under this number: uploads stop if every fsync takes 2.5 s, and replicas can wait after a crash in a restored log's first start.
