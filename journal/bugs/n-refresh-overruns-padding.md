# The learner's refresh filled the padding, and request times showed redemptions

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** With 60 offers, of which one was inactive, 42% of the steps overran after a customer's 150 redemptions, and 9% otherwise.
  The host was fast, and the state was on a tmpfs.
- **Cause.** The learner's fixes made a refresh four times slower than in 0.2.0, and the padding stayed at 20 ms. Inactive offers have a
  refresh of their own, and a view with a recall repeats both.
- **Fix.** A step is padded to 50 ms, and to 100 ms after a view. Adding time for each refresh that ran was rejected: whether an
  offer's end falls into a step depends on that step's running time.
- **Test.** `test_padding_is_twice_the_work_of_a_step_that_refreshes_the_learner` counts executed lines. A refresh has 12,000 and takes 16 ms.
- **Cost.** A download, a reservation and an upload take 110 ms longer together. A snapshot can be later by the padding.

| CPU time and padding, ms | 60 offers | 1,000 | 10,000 |
|---|---|---|---|
| A snapshot with a refresh | 10-16 | 14-45 | 47-117 |
| Its padding, before and now | 21, 51 | 40, 70 | 220, 250 |
| A view with a recall | 21-37 | 48-87 | 290-541 |
| Its padding, before and now | 22, 104 | 53, 173 | 350, 830 |

Each range covers eight steps on a shared host.
