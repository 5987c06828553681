"""Reads a store's increments and budget for a privacy audit. It works while the store runs, and changes no record."""

from pathlib import Path

import msgspec

from fedbandit.client.budget.accountant import Accountant
from fedbandit.client.budget.sealed_increments import IncrementState, SealedIncrement
from fedbandit.client.storage.database import FILE_NAME
from fedbandit.client.storage.migrations import MigrationContext, migrate_records
from fedbandit.client.storage.records import Records, Table
from fedbandit.client.storage.saved_state import read_saved_state
from fedbandit.privacy.budget import compute_noise_variance, convert_to_epsilon
from fedbandit.protocol.codec import decode_message
from fedbandit.protocol.errors import StorageError
from fedbandit.protocol.files import has_file
from fedbandit.protocol.increment import Increment
from fedbandit.protocol.store_config import PrivacyConfig, StoreConfig
from fedbandit.protocol.view import ViewVersion


class AuditedOffer(msgspec.Struct, frozen=True):
    offer_id: str
    decision_count: int
    noised_count: int
    noised_sum: int
    """In a masked increment, both values include the mask."""


class AuditedIncrement(msgspec.Struct, frozen=True, kw_only=True):
    sequence: int
    state: IncrementState
    may_have_left_store: bool
    sealed_at_s: float
    period_index: int
    cost: int
    keyless_count: int
    """How many of the shared decisions had no customer key."""
    is_masked: bool
    """If True, the coordinator and the aggregator each add noise of the two variances."""
    count_noise_variance: float
    sum_noise_variance: float
    offers: list[AuditedOffer]
    merged_version: ViewVersion | None
    refusal: str | None
    sha256: str
    sealed_bytes: bytes
    """Base64 in JSON."""


class AuditReport(msgspec.Struct, frozen=True, kw_only=True):
    """Costs are in nanoepsilon."""

    format_version: int = 3
    store_id: str
    privacy: PrivacyConfig
    lifetime_cost: int
    """The sum over all increments."""
    lifetime_epsilon: float
    """The most that one customer can have lost."""
    adopted_cost: int
    """The part of `lifetime_cost` that the coordinator's ledger showed for another copy of this store."""
    period_cost: int
    period_limit: int
    remaining_cost: int
    """Of the keyless account."""
    common_cost: int
    """The part of `period_cost` that counts against every customer, because its customers are unknown."""
    charged_key_count: int
    increments: list[AuditedIncrement] = msgspec.field(name="releases")
    """Format version 3 of the JSON report has that key."""


def read_increments(state_directory: Path) -> list[SealedIncrement]:
    """Return every increment that the store has sealed, in ascending order of sequence number."""
    return list(
        read_saved_state(state_directory, [Table.INCREMENTS]).records.decode_rows(Table.INCREMENTS, SealedIncrement)
    )


def build_audit_report(config: StoreConfig, state_directory: Path) -> AuditReport:
    path = state_directory / FILE_NAME
    if not has_file(path):
        raise StorageError(f"{path} does not exist, so store {config.store_id} has never run with this state directory")
    records = read_saved_state(state_directory, [Table.SECTIONS, Table.INCREMENTS, Table.KEY_CHARGES]).records
    migrate_records(records, MigrationContext(config, lambda: filter(None, records.tables[Table.INCREMENTS].values())))
    accountant = Accountant(config.privacy, records, Records())
    increments = [_describe_increment(sealed) for sealed in records.decode_rows(Table.INCREMENTS, SealedIncrement)]
    return AuditReport(
        store_id=config.store_id,
        privacy=config.privacy,
        lifetime_cost=accountant.lifetime_cost,
        lifetime_epsilon=convert_to_epsilon(accountant.lifetime_customer_cost),
        adopted_cost=accountant.lifetime_cost - sum(sealed.cost for sealed in increments),
        period_cost=accountant.period_cost,
        period_limit=accountant.period_limit,
        remaining_cost=accountant.keyless_budget_left,
        common_cost=accountant.common_cost,
        charged_key_count=accountant.keys.key_count,
        increments=increments,
    )


def _describe_increment(sealed: SealedIncrement) -> AuditedIncrement:
    increment = decode_message(sealed.sealed_bytes, Increment)
    rows = zip(increment.offer_ids, increment.decision_counts, increment.unpack_values(), strict=True)
    return AuditedIncrement(
        sequence=sealed.sequence,
        state=sealed.state,
        may_have_left_store=sealed.granted_epoch > 0,
        sealed_at_s=sealed.sealed_at_s,
        period_index=sealed.period_index,
        cost=sealed.cost,
        keyless_count=increment.keyless_count,
        is_masked=bool(increment.envelope),
        count_noise_variance=float(compute_noise_variance(increment.count_cost)),
        sum_noise_variance=float(compute_noise_variance(increment.sum_cost)),
        offers=[AuditedOffer(offer_id, decision_count, *values) for offer_id, decision_count, values in rows],
        merged_version=None if sealed.acknowledgement is None else sealed.acknowledgement.merged_version,
        refusal=sealed.refusal,
        sha256=sealed.digest.hex(),
        sealed_bytes=sealed.sealed_bytes,
    )
