"""Ends a rolling upgrade, after which the cluster writes the new release's formats."""

from collections.abc import Sequence

from fedbandit.admin.health import ReplicaReport, probe_replicas
from fedbandit.admin.session import AdminSession
from fedbandit.coordinator.admin.schema import ChainStatus
from fedbandit.coordinator.operator_changes.changes import FinalizeUpgrade
from fedbandit.protocol.errors import InputError


def find_common_cluster_version(reports: Sequence[ReplicaReport]) -> int:
    """Return the highest one of the release that every replica and gateway runs, or raise `InputError`."""
    statuses = [report.status for report in reports if report.status is not None and report.is_available]
    versions = {report.url: "does not serve" for report in reports if not report.is_available}
    versions |= {status.name: f"runs {status.version}" for status in statuses}
    gateways = [links for status in statuses for links in status.gateways]
    versions |= {each.name: "is not connected" for each in gateways}
    for name in {each.name for each in gateways if each.worker_count}:
        found = sorted({each.version or "" for each in gateways if each.name == name and each.worker_count})
        versions[name] = f"runs {' and '.join(found)}"
    if not statuses or len(set(versions.values())) > 1:
        raise InputError(
            "the upgrade was not finalized, because every replica and gateway must serve with the same release: "
            + "; ".join(f"{name} {text}" for name, text in sorted(versions.items()))
        )
    listed_count, replica_count = len({each.name for each in statuses}), max(each.replica_count for each in statuses)
    if listed_count < replica_count:
        raise InputError(
            f"the upgrade was not finalized, because replica_urls reaches {listed_count} of the {replica_count} "
            "replicas; use the deployment's admin.toml, which lists each one's own address"
        )
    return min(status.max_cluster_version for status in statuses)


def finalize_upgrade(session: AdminSession, *, is_dry_run: bool) -> tuple[int, int]:
    """Return the old and the new cluster version."""
    old_version = new_version = find_common_cluster_version(probe_replicas(session.client))

    def plan_change(status: ChainStatus) -> FinalizeUpgrade | None:
        nonlocal old_version
        old_version = status.cluster_version
        return None if is_dry_run or old_version >= new_version else FinalizeUpgrade(new_version)

    session.run_transaction(plan_change)
    return old_version, new_version
