"""Two-byte codes for the catalogue's offers, so that a stored decision has the same size whichever offer it served.

Invariant: codes depend only on the sequence of catalogues. A catalogue's own numbers are stable only within an epoch.
"""

import itertools
from collections.abc import Sequence

import msgspec

from fedbandit.client.storage.records import Records, Section

NO_OFFER_CODE = 0
MAX_CODE = 2**16 - 1
RETIRED_CODE_COUNT = 40_000
"""A late redemption counts in its offer's totals while the offer has its code. The other codes suffice for the
learner's offers and a whole new catalogue."""


class _CodesRecord(msgspec.Struct, array_like=True):
    codes: dict[str, int] = {}
    issued_count: int = 0


class OfferCodes:
    """An offer loses its code once `RETIRED_CODE_COUNT` others have left after it. `MAX_CODE` newer ones reuse it."""

    def __init__(self, saved: Records) -> None:
        record = saved.decode_section(Section.OFFER_CODES, _CodesRecord) or _CodesRecord()
        self._set_codes(record.codes)
        self._issued_count = self._saved_issued_count = record.issued_count
        self._current_ids: tuple[str, ...] = ()

    def set_offers(self, offer_ids: Sequence[str]) -> None:
        if tuple(offer_ids) == self._current_ids:
            return
        self._current_ids = tuple(offer_ids)
        codes = {offer_id: self.codes.get(offer_id) or self._issue_code() for offer_id in offer_ids}
        retired = (item for item in self.codes.items() if item[0] not in codes)
        self._set_codes(codes | dict(itertools.islice(retired, RETIRED_CODE_COUNT)))

    def save_state(self, unsaved: Records) -> None:
        if self._issued_count != self._saved_issued_count:
            unsaved.put_section(Section.OFFER_CODES, _CodesRecord(self.codes, self._issued_count))
            self._saved_issued_count = self._issued_count

    def _set_codes(self, codes: dict[str, int]) -> None:
        self.codes = codes
        """In the order of the last `set_offers`, and then the retired offers, latest first."""
        self.offer_ids = {code: offer_id for offer_id, code in codes.items()}

    def _issue_code(self) -> int:
        while True:
            code = self._issued_count % MAX_CODE + 1
            self._issued_count += 1
            if code not in self.offer_ids:
                return code
