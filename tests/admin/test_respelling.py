import pytest

from fedbandit.protocol.errors import InputError
from fedbandit.spreadsheets.respelling import check_respelled_ids


@pytest.mark.parametrize("added_id", ["1007", "1007.0", "1007,00", "1,007", "1.007", "1 007", "\uff11007"])
def test_reformatted_number_is_not_a_new_id(added_id):
    with pytest.raises(InputError, match="differs from the existing '01007'"):
        check_respelled_ids("store_id", [added_id], ["01007"])
    check_respelled_ids("store_id", [added_id], ["1", "100.7", "10070"])
