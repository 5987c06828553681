"""Two-byte codes for the catalogue's offers, so that a stored decision has the same size whichever offer it served.

Invariant: codes depend only on the sequence of catalogues. A catalogue's own numbers are stable only within an epoch.
"""

from collections.abc import Sequence

import msgspec

from fedbandit.client.storage.records import Records, Section

NO_OFFER_CODE = 0
MAX_CODE = 2**16 - 1


class _CodesRecord(msgspec.Struct, array_like=True):
    codes: dict[str, int] = {}
    issued_count: int = 0


class OfferCodes:
    """An offer that leaves the catalogue loses its code, which is reused after `MAX_CODE` newer offers."""

    def __init__(self, saved: Records) -> None:
        record = saved.decode_section(Section.OFFER_CODES, _CodesRecord) or _CodesRecord()
        self._set_codes(record.codes)
        self._issued_count = self._saved_issued_count = record.issued_count

    def set_offers(self, offer_ids: Sequence[str]) -> None:
        self._set_codes({offer_id: self.codes.get(offer_id) or self._issue_code() for offer_id in offer_ids})

    def save_state(self, unsaved: Records) -> None:
        if self._issued_count != self._saved_issued_count:
            unsaved.put_section(Section.OFFER_CODES, _CodesRecord(self.codes, self._issued_count))
            self._saved_issued_count = self._issued_count

    def _set_codes(self, codes: dict[str, int]) -> None:
        self.codes = codes
        """In the order of the last `set_offers`."""
        self.offer_ids = {code: offer_id for offer_id, code in codes.items()}

    def _issue_code(self) -> int:
        while True:
            code = self._issued_count % MAX_CODE + 1
            self._issued_count += 1
            if code not in self.offer_ids:
                return code
