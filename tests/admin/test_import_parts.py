"""An import in parts is checked as a whole, before its first part is applied."""

import pytest

from fedbandit.admin import change_parts
from fedbandit.admin.stores import plan_import
from fedbandit.coordinator.operator_changes.changes import Enrolment, UpsertStores
from fedbandit.protocol.errors import InputError
from fedbandit.protocol.store_profile import StoreProfile

STORE_IDS = [f"shop-{index}" for index in range(12_000)]


def build_profile(tag_count):
    return StoreProfile("", tuple(f"t{index}" for index in range(tag_count)))


def test_tags_of_all_parts_count_against_the_limit():
    segments = dict.fromkeys(STORE_IDS, "city")
    assert len(plan_import(segments, [], dict.fromkeys(STORE_IDS, build_profile(83))).added) == len(STORE_IDS)
    with pytest.raises(InputError, match="1,008,000 tags of all stores"):
        plan_import(segments, [], dict.fromkeys(STORE_IDS, build_profile(84)))


@pytest.mark.parametrize(("tagged_count", "expected_count"), [(1, 1), (2_500, 1), (2_501, 2), (10_000, 4)])
def test_only_the_sum_of_tags_splits_an_import(tagged_count, expected_count):
    enrolments = tuple(Enrolment(store_id, "city", None, None) for store_id in STORE_IDS)
    change = UpsertStores(enrolments, dict.fromkeys(STORE_IDS[:tagged_count], build_profile(100)))
    parts = change_parts.split_change(change)
    assert len(parts) == expected_count
    assert tuple(each for part in parts for each in part.stores) == enrolments
