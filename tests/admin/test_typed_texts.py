"""A text means the same in a file, on the command line, in a form and in the API."""

import random

import pytest

from fedbandit.coordinator.operator_changes.changes import UpsertOffers
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.errors import InputError
from fedbandit.protocol.refusals import RefusedError
from fedbandit.spreadsheets.readers import CsvOptions, parse_offer_cells, read_offers
from fedbandit.spreadsheets.time_cells import load_time_zone
from tests.admin.harness import run_chain


@pytest.mark.parametrize("seed", range(20))
def test_typed_cells_are_read_like_those_of_a_file(tmp_path, seed):
    random_source = random.Random(seed)
    names = ("offer_id", "name", "segments", "tags", "store_ids", "brand", "payload")
    pieces = ("a", "B", " ", "  ", "\u00a0", "e\u0301", "\u00e9")
    cells = {name: "".join([*random_source.choices(pieces, k=5), "x", random_source.choice(pieces)]) for name in names}
    cells["value"] = " 1.5"
    (path := tmp_path / "flyer.csv").write_text(
        ",".join(cells) + "\n" + ",".join(f'"{each}"' for each in cells.values())
    )
    assert [parse_offer_cells(cells)] == read_offers(path, CsvOptions())


@pytest.mark.parametrize("name", ["EST", "MST", "HST", "localtime", "posix/Europe/Berlin"])
def test_time_zone_option_refuses_what_the_file_of_stores_refuses(name):
    with pytest.raises(InputError, match="America/New_York"):
        load_time_zone(name)


def test_one_spelling_of_an_id_never_names_two_offers(tmp_path):
    def get_offers():
        return {each.offer_id: (each.value, each.is_paused) for each in chain.admin.get_catalogue().offers[2:]}

    with run_chain(tmp_path) as chain:
        chain.admin.submit_change(UpsertOffers((Offer("cafe\u0301  large"),)))
        chain.run_command("offers", "add", "beer  6pack", "--name", "Beer", "--value", "1")
        flyer = "offer_id,value\nbeer  6pack,2\ncafe\u0301  large,3\n"
        chain.run_command("offers", "import", chain.write_file("flyer.csv", flyer))
        chain.run_command("offers", "pause", "beer  6pack", "cafe\u0301  large")
        assert get_offers() == {"cafe\u0301  large": (3, True), "beer 6pack": (2, True)}
        with pytest.raises(RefusedError, match="only in white space or Unicode form"):
            chain.admin.submit_change(UpsertOffers((Offer("beer  6pack"),)))
