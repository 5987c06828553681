import contextlib

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from fedbandit.protocol.errors import InputError
from fedbandit.simulation.scenarios import WORKLOAD_NAMES, generate_workload
from fedbandit.simulation.workload import build_workload, load_workload, save_workload

ARRAYS = vars(generate_workload("launch-day", store_count=6))


@pytest.mark.parametrize("name", WORKLOAD_NAMES)
@pytest.mark.parametrize("store_count", [1, 40])
def test_built_in_workload_is_reproduced_by_its_file(name, store_count, tmp_path):
    save_workload(generate_workload(name, store_count, seed=3), tmp_path / "workload.npz")
    loaded = load_workload(tmp_path / "workload.npz")
    assert loaded.store_count == store_count
    np.testing.assert_equal(vars(loaded), vars(generate_workload(name, store_count, seed=3)))


@pytest.mark.parametrize(
    ("name", "value", "expected_message"),
    [
        ("duration_s", 0, "duration_s contains 0"),
        ("offer_value", np.zeros(60), "offer_value contains 0"),
        ("offer_value", ["a"] * 60, "offer_value has dtype"),
        ("offer_end_s", np.full(60, -1), "ends before it starts"),
        ("segment", [], "segment is empty"),
        ("segment", np.full(6, 0.5), "expected integers"),
        ("redemption_rate", np.zeros((6, 60)), "redemption_rate has shape"),
        ("redemption_rate", np.full((1, 6, 60), np.nan), "redemption_rate contains nan"),
        ("phase_start_s", [5], "start at 0"),
        ("time_zone", np.full(6, 3), "no row of traffic_profile"),
        ("outages", [(6, 0, 1)], "store indexes"),
        ("reply_loss", np.zeros(5), "reply_loss has shape"),
    ],
)
def test_invalid_array_is_named(name, value, expected_message):
    with pytest.raises(InputError, match=expected_message):
        build_workload(ARRAYS | {name: value})


def test_empty_outage_lists_have_any_shape():
    workload = build_workload(ARRAYS | {"outages": [], "coordinator_outages": np.zeros((0, 2))})
    assert (workload.outages.shape, workload.coordinator_outages.shape) == ((0, 3), (0, 2))


def test_selected_stores_keep_only_their_outages():
    workload = build_workload(ARRAYS | {"outages": [(1, 0, 5), (4, 0, 5)]}).select_first_stores(3)
    assert build_workload(vars(workload)).store_count == 3
    assert workload.outages.tolist() == [[1, 0, 5]]


def test_missing_array_pickle_and_text_file_are_refused(tmp_path):
    path = tmp_path / "workload.npz"
    np.savez(path, duration_s=1)
    with pytest.raises(InputError, match="missing arrays: offer_value"):
        load_workload(path)
    np.savez(path, **ARRAYS | {"segment": np.array([None])})
    with pytest.raises(InputError, match="without pickles"):
        load_workload(path)
    path.write_text("store,rate\n")
    with pytest.raises(InputError, match="not a zip file"):
        load_workload(path)


@given(edits=st.lists(st.tuples(st.integers(0, 10**6), st.integers(0, 255)), min_size=1, max_size=4))
def test_damaged_file_is_refused_or_read_unchanged(edits, tmp_path_factory):
    path = tmp_path_factory.mktemp("fuzz") / "workload.npz"
    np.savez_compressed(path, **ARRAYS)
    data = bytearray(path.read_bytes())
    for offset, byte in edits:
        data[offset % len(data)] = byte
    path.write_bytes(data)
    with contextlib.suppress(InputError):
        np.testing.assert_equal(vars(load_workload(path)), ARRAYS)
