# The way back to 0.1 undid a finished token rotation

- **Found by** an independent tester (a model) of the operator's tools. The old tokens were valid again, and every store was cut off.
- **Cause.** The conversion omitted rotations, which 0.1 lacks.
- **Fix.** A finished rotation becomes one `set_store_token` per store. The changelog says to finish it first.
- **Test.** `test_finished_rotation_is_converted_for_a_release_without_rotations`.
- **Cost.** None.
