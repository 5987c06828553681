"""Match levels on their way from a checkout to the store's state."""

import doctest
import json
import re
from types import MappingProxyType

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from fedbandit import Product, compute_match_levels
from fedbandit.client import match_levels
from fedbandit.client.arguments import check_checkout
from fedbandit.client.decisions.decision_blocks import Block
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.errors import InputError
from fedbandit.protocol.limits import NO_MATCH_LEVEL
from tests.client.harness import Store
from tests.client.test_event_journal import write_journal


def check_levels(levels):
    return check_checkout(None, None, False, None, levels).match_levels


def get_level(store, decision_id):
    prefix, index = re.match(r"(\w+)-(\d+)", decision_id).groups()
    return store.client._decider._open._blocks[prefix].levels[int(index)]


@pytest.mark.parametrize("other_count", [0, 14, 15, 70_000])
@pytest.mark.parametrize("level", [8, -1, 2**70, 2.0, True, "2", None, [1], np.float64(1), np.True_], ids=repr)
def test_invalid_level_is_named(level, other_count):
    with pytest.raises(InputError, match=re.escape(f"['tea'] must be an integer from 0 to 7, not {level!r}")):
        check_levels({"tea": level} | dict.fromkeys(map(str, range(other_count)), 7))


@pytest.mark.parametrize(("levels", "message"), [({3: 1}, "strings, not 3"), ([("tea", 1)], r"not \[\('tea', 1\)\]")])
def test_invalid_mapping_counts_no_checkout(store, levels, message):
    with pytest.raises(InputError, match=message):
        store.client.select_offers(2, match_levels=levels)
    assert store.status.decision_count == 0


@given(st.dictionaries(st.text(), st.integers(0, 7), max_size=20))
def test_any_mapping_of_integers_is_accepted(levels):
    converted = check_levels(MappingProxyType({np.str_(key + "."): np.int8(level) for key, level in levels.items()}))
    assert check_levels(levels) == levels
    assert [(type(each), each) for each in converted.values()] == [(int, each) for each in levels.values()]


@pytest.mark.parametrize("is_saved", [False, True])
def test_level_survives_a_crash_and_is_logged(coordinator, tmp_path, is_saved):
    store = Store(coordinator, tmp_path / "state", decision_log_path=tmp_path / "log")
    decisions = [store.client.select_offer(["tea", "bread"], match_levels=each) for each in ({"bread": 5}, {}, None)]
    decisions += store.client.select_offers(2, ["bread", "cheese"], match_levels={"bread": 7, "cheese": 7, "apple": 1})
    write_journal(store)
    store.run_for(11 * is_saved)
    store.restart_after_crash()
    assert [get_level(store, each.decision_id) for each in decisions] == [5, 0, NO_MATCH_LEVEL, 7, 7]
    store.client.close()
    lines = (tmp_path / "log").read_text().splitlines()
    assert [json.loads(line)["match_level"] for line in lines] == [5, 0, None, 7, 7]


def test_block_of_an_earlier_release_has_no_levels():
    block = decode_message(encode_message([1, "prefix", 0.0, 9.0, bytes(12), b"\1\1", None, 0]), Block)
    assert list(block.levels) == [NO_MATCH_LEVEL] * 2


def test_levels_follow_categories_brands_and_visits():
    moka, other = Product("coffee", "Moka"), Product("coffee", "Other")
    offers = {"moka": moka, "other": other, "any": Product("coffee"), "tea": ("tea", "Moka"), "blank": (None, None)}
    assert compute_match_levels([[moka] * 3, [(None, None), Product("coffee")]], offers) == {
        "moka": 2,
        "other": 1,
        "any": 1,
    }
    assert compute_match_levels(iter([[moka], [moka, other], [moka]]), offers) == {"moka": 3, "other": 2, "any": 1}
    assert compute_match_levels([], offers) == {}
    assert doctest.testmod(match_levels) == (0, 2)
