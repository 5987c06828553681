from experiments.promise_check.checks import CHECKS
from experiments.promise_check.history import Record
from experiments.promise_check.mutations import MUTATIONS
from experiments.promise_check.upload_checks import find_included


def test_each_check_has_a_mutation():
    assert {name for name, _ in MUTATIONS} == set(CHECKS)


def test_checksum_may_include_an_unanswered_increment_but_none_twice():
    acknowledged = Record(checksum=(7, 100), acknowledgements={1: [1, 5]})
    unanswered = Record(checksum=(7, 31), acknowledgements={})
    assert find_included([7, 100], [acknowledged], [unanswered]) == [acknowledged]
    assert find_included([14, 131], [acknowledged], [unanswered]) == [acknowledged, unanswered]
    assert find_included([14, 200], [acknowledged], [unanswered]) is None
    assert find_included([7, 31], [acknowledged], [unanswered]) is None
