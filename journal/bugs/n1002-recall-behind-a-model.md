# N1002: a recall took up to 7 s at a gateway with many holds, while a new model spread

- **Found by** a developer (a model), with [the hard case](../design/hard-case.md) on separate machines.
- **How it showed.** One of 16 gateways had 40,000 of the 120,000 holds. Each model took it 7 to 9 s while it was half idle. A recall 17 s after a storm had a p99 of
  4.4, 6.2 and 6.9 s, and the stores had 39,000 and 61,000 timeouts in the two runs that were counted. 0.4.0 had 1.7, 1.7 and 4.9 s.
- **Cause.** A replica divided its window of 1,000 forwarded holds evenly between its links, so a worker with 10,000 holds had 48, like one with 1,300.
  A store that holds again after a model has no ticket until the core has seen it, so no notice can overtake it in that queue.
- **Fix.** Half of the window is divided by the links' numbers of holds. The sum stays the same.
- **After,** one run with only this change: a model takes about 5 s, the stores had 78 timeouts, and the recall's p99 was 0.94 s. That recall came between two models,
  partly because they end sooner, so one during a model was not measured. It still waits in the same queue, which now moves faster.
- **Rejected.** Dividing by the links that are busy: after a model, every link would start with the whole window.
- **Test.** `tests/gateway/test_link_table.py`.
- **Cost.** A link without holds has half its former window.
