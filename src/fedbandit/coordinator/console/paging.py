"""Splits a list into pages."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Annotated, Generic, TypeVar

from msgspec import Meta

ROWS_PER_PAGE = 100

T = TypeVar("T")
PageNumber = Annotated[int, Meta(ge=1, le=1_000_000)]


@dataclass(frozen=True)
class Page(Generic[T]):
    rows: Sequence[T]
    number: int
    page_count: int
    total_count: int


def select_page(items: Sequence[T], number: int) -> Page[T]:
    """A `number` beyond the end selects the last page, because a list can shrink while it is shown."""
    page_count = max(1, -(-len(items) // ROWS_PER_PAGE))
    number = min(number, page_count)
    return Page(items[(number - 1) * ROWS_PER_PAGE : number * ROWS_PER_PAGE], number, page_count, len(items))
