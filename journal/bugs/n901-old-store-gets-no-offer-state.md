# N901: a store of 0.4.0 on a poor link missed a pause during a flyer's download

- **Found by** an independent tester (a model), as a regression of K507's fix. On a link that closes each connection after 8 kB, the store still served a paused
  offer after 90 s. With a coordinator of 0.4.0 it stopped at once.
- **Cause.** The coordinator omitted an offer state of format 2 above the request's `max_part_bytes`, so that the patch could arrive in parts. Every lost reply
  lowers that value, down to 1,000, so it does not measure what the link carries. The store had to finish the outdated patch first.
- **Fix.** Such a store always gets the whole state, by the rule of 0.4.0. The tester's script now measures 0.3 s.
- **Test.** `test_store_of_format_2_gets_an_offer_state_above_its_part_size`. It replaces the test that expected the omission.
- **Cost.** A store of 0.4.0 whose link cannot carry the whole state has K507 again, as with a coordinator of 0.4.0, until it is upgraded. Its request does not
  tell the two kinds of link apart.
