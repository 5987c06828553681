# N501: a new witness key hid a rollback

- **Found by** an independent tester (a model), who checked the fix of K562.
- **How it showed.** After `certificates renew` or `rotate-authority`, a single replica on an earlier image served on, without an acknowledged increment and a recall.
- **Cause.** Witnesses were signed with `shared.key` alone. The image had the previous key, and took them for forgeries.
- **Fix.** `shared.key` keeps the previous secret. Half of the 12-byte signature is made with each, and a replica accepts either half under its own current key. Stores of 0.4.0 return it unchanged.
- **Test.** `test_image_with_the_previous_key_accepts_a_witness_but_the_previous_key_forges_none`.
- **Cost.** A second hash for each view, and 48 bits against an online guess instead of 96.
- **Still open.** An image from two changes of the key ago, or one that runs 0.4.0, ignores the witnesses. The first cannot tell them from a faulty store's, and 0.4.0 is released.
  A replica now logs and reports the first such claim of an enrolled store, and `status` prints it with the remedy. `status` also names the lost changes that `changes.sqlite` has, which needs nothing of the image.
  `test_image_from_two_keys_ago_accepts_a_witness` is the strict xfail.
