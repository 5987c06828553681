# A restore applied a command that was cancelled before the upgrade

- **Found by** an independent tester (a model) of the operator's tools. An `offers resume` that Ctrl-C had stopped under 0.2 undid a recall.
- **Cause.** Format 2 records a request, not its outcome, and the migration marks every record as confirmed.
  `tools/convert_changes.py` copied such a record too, even after later changes.
- **Fix.** When a command writes the cluster's position to `changes.sqlite`, the format 2 records that were requested at that
  position become unconfirmed. A restore and the conversion then skip and name them. A replica's log or `settings.backup`
  is no such proof, because it can be older than the record. Nor is a position that precedes another record.
- **Test.** `tests/compatibility/test_change_records.py`.
- **Cost.** If a single replica's `data` was rolled back by exactly the last change of 0.2, a restore skips and names that change too,
  unless it is a recall or a copy of the settings has it. A cancelled recall is still repeated. Both have strict xfails.
- **Regression.** An independent tester (a model) restored without the records and ran `status`, which unconfirmed the last recall of 0.2.
  A position in an earlier epoch, or one that precedes a copy, now proves nothing, and a recall is never unconfirmed.
- **Open.** Without a `status`, `backup create` or change from that directory since the upgrade, the record is still repeated, as in 0.2.
  If a change from elsewhere takes its position first, a restore omits it, but the conversion still copies it.
