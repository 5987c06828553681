"""Limits of the wire format, as constants and as field types that msgspec enforces while decoding."""

from typing import Annotated

from msgspec import Meta

MAX_REQUEST_BYTES = 128 * 1024
MAX_REPLY_BYTES = 8 * 1024 * 1024
MAX_ID_LENGTH = 64
MAX_NAME_LENGTH = 200
MAX_PAYLOAD_LENGTH = 2_000
MATCH_LEVEL_COUNT = 8
NO_MATCH_LEVEL = MATCH_LEVEL_COUNT
"""Of a decision whose checkout had no match levels, which differs from level 0."""
MIN_LEVEL_LIFT, MAX_LEVEL_LIFT = 0.001, 1000.0
MAX_OFFERS_PER_INCREMENT = 1_000
MAX_INCREMENTS_PER_RESEND = 32
MAX_OFFER_COUNT = 10_000
MAX_SEGMENT_COUNT = 256
MAX_TAG_COUNT = 100
"""Of one store or offer."""
MAX_CHAIN_TAG_COUNT = 1_000_000
MAX_TAG_LIST_COUNT = 256
MAX_TAGGED_CELL_COUNT = 250_000
"""All stores' tags, the offers' distinct lists of tags, and tagged offers times segments. They bound the work."""
MAX_LISTED_STORE_COUNT = 25_000
"""Of one offer's `store_ids`."""
MAX_STORE_COUNT = 1_000_000
"""Of stored data and simulations. The next three are checked before a change is logged, so that old logs replay."""
MAX_ENROLLED_STORE_COUNT = 250_000
MAX_STORES_PER_CHANGE = 25_000
MAX_CATALOGUE_BYTES = 5 * 1024 * 1024
MAX_DECISION_COUNT = 2**24
MAX_TIME_S = 1e11
MAX_OUTCOME_WINDOW_S = 180 * 86_400.0
"""Checked where an offer is entered, so that a stored catalogue with a longer window still opens."""
MIN_VIEW_AGE_LIMIT_S = 60.0
MAX_HOLD_S = 900
MIN_OFFER_VALUE = 1e-9
MIN_PERIOD_LIMIT = 1_000_000
"""In nanoepsilon. Both minima are checked where a change is entered, so that a stored lower value still opens."""
MAX_OFFER_VALUE = 1e12
MAX_CAP = 10**12
DIGEST_BYTES = 32
SALT_BYTES = 16
MAX_ENVELOPE_BYTES = 128

DEFAULT_UPLOAD_INTERVAL_S = 600.0
DEFAULT_MAX_INCREMENT_COUNT = 2_000
"""Per store and budget period: two weeks of uploads at the default interval."""
DEFAULT_OUTCOME_WINDOW_S = 30.0

Identifier = Annotated[str, Meta(min_length=1, max_length=MAX_ID_LENGTH, pattern=r"\A[^\x00-\x1f\x7f]*\Z")]
Tags = Annotated[tuple[Identifier, ...], Meta(max_length=MAX_TAG_COUNT)]
Version = Annotated[str, Meta(pattern=r"\A[0-9][0-9A-Za-z.+!-]{0,31}\Z")]
Name = Annotated[str, Meta(max_length=MAX_NAME_LENGTH)]
Count = Annotated[int, Meta(ge=0, le=2**53)]
LevelLifts = Annotated[
    tuple[Annotated[float, Meta(ge=MIN_LEVEL_LIFT, le=MAX_LEVEL_LIFT)], ...], Meta(max_length=MATCH_LEVEL_COUNT)
]
DecisionCount = Annotated[int, Meta(ge=0, le=MAX_DECISION_COUNT)]
SequenceNumber = Annotated[int, Meta(ge=1, le=2**31 - 1)]
Cap = Annotated[int, Meta(ge=1, le=MAX_CAP)]
Cost = Annotated[int, Meta(ge=1, le=2**53)]
"""A privacy cost in nanoepsilon: units of 1e-9 epsilon."""
Digest = Annotated[bytes, Meta(min_length=DIGEST_BYTES, max_length=DIGEST_BYTES)]
Salt = Annotated[bytes, Meta(min_length=SALT_BYTES, max_length=SALT_BYTES)]
Tag = Annotated[bytes, Meta(max_length=16)]
Seconds = Annotated[float, Meta(ge=0, le=MAX_TIME_S)]
"""A duration, or a time since the Unix epoch."""
HoldSeconds = Annotated[int, Meta(ge=0, le=MAX_HOLD_S)]
OfferValue = Annotated[float, Meta(gt=0, le=MAX_OFFER_VALUE)]
