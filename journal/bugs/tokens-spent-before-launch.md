# A chain that waited for its launch spent the tokens that the launch needed

- **Found by** a developer (a model), from the code, while timing [the launch's waits](../design/launch-waits.md).
- **How it showed.** The first model with evidence reached a store that holds after 2 s if the chain was a minute old, and after 21 to 654 s if it was 15 minutes to a day old.
- **Cause.** Until the first evidence, a view asked for a download every 60 s, and the model was published every 180 s. That used up a store's early downloads in 8 minutes,
  all its downloads in 83, and the publications in 8 hours. The demo's stores open a minute before the start, and the simulator has no publication policy.
- **Fix.** Before any evidence, the interval is four times the distance from the nearest start of an offer, between 60 and 600 s. Stores of 0.4.0 gain too.
- **Test.** `tests/client/test_long_wait_before_launch.py`.
- **Cost.** A store that polls, or whose bucket of bytes is empty, gets that model within about 600 s. In a chain's first 83 minutes it used to take 60 s.
