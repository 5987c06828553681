# T10: The demo's audit missed overcharged customers, and the upgrade run hid an error

- **Found by:** an independent reviewer (a model) of the tests.
- **Symptom:** The audit passed however often one customer key was charged. The upgrade run caught every `ProtocolError` of 0.1.0's operator.
- **Cause:** Sealed bytes do not name their customers. 0.2.0 renamed a field of the admin API's status, as its changelog says, so 0.1.0's
  commands stop at reading it. The run kept that operator, although the upgrade steps replace it together with the replicas.
- **Fix:** A demo store records the key hashes of each seal. The audit sums each key's cost without the accountant, and requires one key
  per keyed decision. The upgrade run follows the documented steps, and catches no protocol error. 0.1.0's commands still need the upgrade.
- **Test:** `test_each_customer_key_pays_within_the_budget` and `make test-upgrade`.
- **Cost:** A demo store keeps and reports one integer per keyed shared decision.
