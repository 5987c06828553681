# K504: in a chain whose stores all poll, one pause saturated the core

- **Found by** an independent tester (a model), with 64 segments and 600 offers with payloads.
- **Cause.** Only reports about held downloads enlarged the cache of sections. Without them, the segments' catalogues evicted each other, so each store got a whole
  catalogue, which was compressed again for every second part.
- **Fix.** All segments' catalogues share their offers, and the last two always stay. The space for patches grows wherever a catalogue is first used, and only
  the current catalogues' patches can take it.
- **Test.** `test_polling_stores_get_small_patches_although_the_catalogues_exceed_the_cache` and `test_segments_share_the_compression_of_a_flyer_and_keep_their_patches`.
- **Cost.** A patch above 64 kB is deflated in chunks, and replicas of 0.4.0 give it another tag. A store that changes between the two starts that patch again.
