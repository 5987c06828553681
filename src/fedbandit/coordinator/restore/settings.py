"""The part of the coordinator's state that no store can send again after a restore, and its stored form."""

import msgspec

from fedbandit.coordinator.operator_changes.changes import ChangePosition, ChangeReceipt, ChangeSummary
from fedbandit.coordinator.state.accounts import Account, Budget
from fedbandit.protocol.catalogue import Catalogue, SegmentLimit
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.errors import ProtocolError
from fedbandit.protocol.view import ViewVersion
from fedbandit.replication.checksums import add_checksum, verify_checksum
from fedbandit.replication.state_machine import check_format_version

FORMAT_VERSION = 1
SETTINGS_PATH = "/admin/v2/settings"


class Settings(msgspec.Struct, frozen=True, kw_only=True):
    """The result of all operator changes at one version. The fields are those of the state and of its `Recovery`."""

    version: ViewVersion
    time_ms: int
    change_counts: dict[int, int]
    change_outcomes: dict[str, ChangeSummary | str]
    change_receipts: dict[str, ChangeReceipt]
    admin_token_hash: bytes
    admin_token_epoch: int
    catalogue: Catalogue
    holdout_offer_ids: tuple[str, ...]
    offer_ids: list[str]
    segment_names: list[str]
    accounts: list[Account]
    contacted_store_ids: list[str]
    reporter_names: tuple[str, ...] = ()
    aggregator_keys: tuple[str, ...] = ()
    may_lack_stores: bool = False
    store_count: int | None = None
    write_epochs: dict[str, dict[str, int]] = {}
    contacts: dict[str, tuple[int, int, str | None]] = {}
    """The `first_time_ms`, `time_ms` and `client_version` of each `Contact`."""
    past_segment_limits: dict[int, tuple[SegmentLimit, ...]] = {}
    contiguous_counts: dict[int, int] = {}
    default_budget: Budget | None = None
    time_correction_number: int = 0
    created_ms: int | None = None

    @property
    def last_change(self) -> ChangePosition:
        return ChangePosition(*max(self.change_counts.items()))

    def includes_changes(self, other: "Settings") -> bool:
        """An epoch that an earlier release began has no record of those before it, and supersedes them."""
        first_epoch, counts = min(self.change_counts), other.change_counts.items()
        return all(
            count <= self.change_counts.get(epoch, -1)
            and other.get_contiguous_count(epoch) <= self.get_contiguous_count(epoch)
            for epoch, count in counts
            if epoch >= first_epoch
        )

    def get_contiguous_count(self, epoch: int) -> int:
        return self.contiguous_counts.get(epoch, self.change_counts.get(epoch, 0))

    def has_all_contacts(self, replica_name: str) -> bool:
        """Return whether this copy of a replica covers the earlier epochs too, which a replacement's does not."""
        return replica_name in self.reporter_names or not self.may_lack_stores


class _SettingsFile(msgspec.Struct, frozen=True, array_like=True):
    format_version: int
    cluster_id: str
    settings: Settings


def encode_settings(settings: Settings, cluster_id: str) -> bytes:
    return add_checksum(encode_message(_SettingsFile(FORMAT_VERSION, cluster_id, settings)))


def decode_settings(content: bytes, cluster_id: str | None, description: str) -> Settings:
    """Raise `FedbanditError` if `content` is damaged or of another cluster. `description` names it in the message."""
    encoded = verify_checksum(content, description)
    check_format_version(encoded, (FORMAT_VERSION,), description)
    file = decode_message(encoded, _SettingsFile)
    if cluster_id not in (None, file.cluster_id):
        raise ProtocolError(f"{description} is of cluster {file.cluster_id!r}, not of {cluster_id!r}")
    return file.settings
