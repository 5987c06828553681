import hashlib
import subprocess
import sys

import msgspec
from hypothesis import given
from hypothesis import strategies as st

from fedbandit.coordinator.operator_changes.changes import Change, RotateStoreTokens, compute_change_digest

ROTATION_SCRIPT = """
from fedbandit.coordinator.operator_changes.changes import RotateStoreTokens, compute_change_digest
store_ids = [f"{index:07}" for index in range(120_000)]
for order in (["pilot", *store_ids], [*store_ids, "pilot"]):
    print(compute_change_digest(RotateStoreTokens(dict.fromkeys(order, bytes(32)))).hex())
"""


@given(st.dictionaries(st.text(min_size=1, max_size=4), st.binary(min_size=32, max_size=32)))
def test_digest_equals_the_one_in_stored_receipts(token_hashes):
    change = RotateStoreTokens(token_hashes)
    encoded = msgspec.msgpack.encode(change, order="deterministic")
    assert compute_change_digest(change) == hashlib.blake2b(encoded, digest_size=16).digest()


def test_digest_of_nearly_sorted_store_ids_does_not_crash():
    result = subprocess.run([sys.executable, "-c", ROTATION_SCRIPT], capture_output=True, check=True, timeout=60)
    first_digest, second_digest = result.stdout.split()
    assert first_digest == second_digest


def test_no_change_has_an_unordered_field_that_the_digest_does_not_sort():
    def list_unordered_types(value):
        if isinstance(value, msgspec.inspect.DictType | msgspec.inspect.SetType | msgspec.inspect.FrozenSetType):
            yield value
        if isinstance(value, msgspec.Struct):
            value = msgspec.structs.astuple(value)
        for child in value if isinstance(value, tuple) else ():
            yield from list_unordered_types(child)

    for change_type in msgspec.inspect.type_info(Change).types:
        for field in change_type.fields:
            sorted_types = [field.type] if isinstance(field.type, msgspec.inspect.DictType) else []
            assert list(list_unordered_types(field.type)) == sorted_types, (change_type.cls, field.name)
