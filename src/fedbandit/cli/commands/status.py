"""fedbandit status"""

import time
from collections.abc import Mapping, Sequence
from pathlib import Path

import click

from fedbandit.admin.client import RETRY_DELAY_S
from fedbandit.admin.clocks import describe_lead, list_wrong_clocks
from fedbandit.admin.health import ReplicaReport, combine_gateways, wait_for_replicas
from fedbandit.admin.lost_changes import describe_lost_changes
from fedbandit.admin.session import AdminSession
from fedbandit.cli.admin_options import session_option
from fedbandit.cli.gateway_health import print_gateways
from fedbandit.cli.offer_caps import warn_about_suspended_grants
from fedbandit.cli.output import json_option, write_json
from fedbandit.cli.recovery_options import describe_unconfirmed_stores
from fedbandit.cli.replica_health import DEGRADED_EXIT_CODE, exit_if_degraded, print_replicas, wait_option
from fedbandit.coordinator.admin import schema
from fedbandit.coordinator.admin.formatting import (
    format_budget,
    format_budget_forecast,
    format_duration,
    format_minute,
    format_range,
    format_share,
)
from fedbandit.coordinator.operator_changes.changes import ChangePosition
from fedbandit.coordinator.state.genesis import FIRST_EPOCH
from fedbandit.coordinator.state.time_correction import MAX_CLOCK_DIFFERENCE_S


@click.command()
@session_option
@wait_option
@json_option
def command(session: AdminSession, timeout_s: float, json_path: Path | None) -> None:
    """Show the health of each replica and gateway, and a summary of the chain.

    The exit code is 0 if all serve stores, 3 if only some do or the estimator fails, and 1 if none does.
    """
    deadline_s = time.monotonic() + timeout_s
    reports = wait_for_replicas(session.client, timeout_s)
    print_replicas(reports)
    _check_single_log(reports)
    if gateways := combine_gateways(reports):
        click.echo()
        print_gateways(gateways)
    available_urls = [report.url for report in reports if report.is_available]
    chain = session.client.get_status() if available_urls else None
    while chain is not None and chain.estimator_state == "failing" and time.monotonic() < deadline_s:
        time.sleep(RETRY_DELAY_S)
        chain = session.client.get_status()
    now_s = time.time()
    write_json(json_path, {"replicas": reports, "gateways": gateways, "chain": chain})
    if chain is None:
        raise click.ClickException("no replica serves stores; they keep deciding from their last view")
    _print_chain(chain, available_urls[0])
    _print_time_warnings(chain.time_s - now_s, reports)
    _print_budget_warning(chain)
    if any(each.status and each.status.max_cluster_version > chain.cluster_version for each in reports):
        click.echo("Once every replica and gateway runs the new release, run `fedbandit upgrade finalize`.")
    _print_restore_warnings(chain)
    if chain.epoch > FIRST_EPOCH:
        warn_about_suspended_grants(session.client.get_caps())
    for replica in (report.status for report in reports):
        if replica is not None and replica.settings_error:
            click.echo(f"Warning: a restore can lose changes, because {replica.name} {replica.settings_error}")
    if names := [report.status.name for report in reports if report.status and report.status.lacks_shared_key]:
        click.echo(
            f"Warning: without shared.key on {', '.join(names)}, a backup and one store's token can stop all stores. "
            "Run `fedbandit certificates renew`, copy each replica's directory to its host, and restart it."
        )
    for evidence in filter(None, (report.status and report.status.suspected_rollback for report in reports)):
        click.echo(
            f"Warning: {evidence}, but under an unknown key. If a replica has returned to an old image, later uploads "
            "and changes are lost: copy its shared.key from the deployment directory, and force a start. Otherwise "
            "that store is faulty."
        )
    if any(report.status.is_replaying_batches for report in reports if report.status and report.is_available):
        click.echo(
            "Warning: this epoch has not read the aggregator's batches yet, so masked uploads and resends wait, "
            "and the views of stores with resends age. If that lasts, read the leader's log, and check the aggregator."
        )
    session.record_settings(ChangePosition(chain.epoch, chain.change_count))
    if description := describe_lost_changes(session):
        click.echo(f"Warning: {description}.")
    exit_if_degraded(reports)
    session.record_replica_count(max(report.status.replica_count for report in reports if report.status))
    if chain.estimator_state == "failing":
        raise click.exceptions.Exit(DEGRADED_EXIT_CODE)


def _print_chain(chain: schema.ChainStatus, replica_url: str) -> None:
    stores, budget, estimates_time_s = chain.stores, chain.stores.budget, chain.estimates_time_s
    versions = ", ".join(f"{version}: {count:,}" for version, count in stores.counts_by_version.items())
    lines = {
        "Logged time": f"{format_minute(chain.time_s)}, epoch {chain.epoch}",
        "Offers": f"{chain.active_offer_count:,} of {chain.offer_count:,} active",
        "Increments": f"{chain.merged_count:,} merged"
        + (f", {chain.pending_count:,} waiting for their cohort" if chain.pending_count else "")
        + (
            f", {chain.out_of_range_cohort_count:,} out-of-range cohorts dropped"
            if chain.out_of_range_cohort_count
            else ""
        ),
        "Estimates": (f"{format_duration(chain.time_s - estimates_time_s)} old" if estimates_time_s else "none yet")
        + (f"; {chain.estimator_state.upper()}: {chain.estimator_error}" if chain.estimator_error else ""),
        "Evidence": f"{chain.estimated_offer_count:,} of the active offers have usable evidence",
        "Stores": f"{stores.enrolled_count:,} enrolled, {stores.revoked_count:,} revoked, "
        f"{stores.excluded_count:,} excluded",
        "Last contact": _format_counts(stores.counts_by_last_contact),
        "Versions": f"cluster {chain.cluster_version}; stores {versions or 'unknown'}",
        "Outdated": f"{stores.outdated_catalogue_count:,} stores have not confirmed the current offers",
        "Budget": (f"{format_budget(chain.default_budget)} for new stores; " if chain.default_budget else "")
        + f"{stores.counts_by_condition['budget-differs']:,} stores' own differs from the coordinator's, "
        + f"{budget.unreported_count:,} have not reported theirs",
        "Budget left": f"{format_share(budget.left_fraction)}; {_format_counts(budget.store_counts_by_left)}",
        "Forecast": format_budget_forecast(budget, chain.time_s),
        "Dashboard": replica_url.rstrip("/") + schema.DASHBOARD_PATH,
    }
    click.echo("".join(f"\n{title:<14}{text}" for title, text in lines.items()))


def _print_time_warnings(lead_s: float, reports: Sequence[ReplicaReport]) -> None:
    for description in list_wrong_clocks(reports):
        click.echo(f"Warning: {description}.")
    if abs(lead_s) > MAX_CLOCK_DIFFERENCE_S:
        click.echo(
            f"Warning: logged time, by which offers start and end, is {describe_lead(lead_s)} this machine's clock. "
            "If this clock is right, set the replicas' clocks and run `fedbandit time correct`."
        )


def _print_budget_warning(chain: schema.ChainStatus) -> None:
    if store_count := chain.stores.counts_by_condition["budget-differs"]:
        click.echo(
            f"Warning: {store_count:,} stores have another limit or period in their store.toml, and the stricter one "
            "binds; see `stores list --condition budget-differs`. Run `stores write-configs`, and deliver the files."
        )


def _check_single_log(reports: Sequence[ReplicaReport]) -> None:
    """A machine image from before the growth has the embedded log and a replica.toml that names no other replica."""
    names_by_count = {report.status.replica_count: report.status.name for report in reports if report.status}
    if 1 in names_by_count and max(names_by_count) > 1:
        raise click.ClickException(
            f"{names_by_count[1]} serves alone from a copy that predates the growth, and what it accepts is lost; "
            "stop it, copy its replica.toml from the deployment directory, start it, and repeat the changes since"
        )


def _print_restore_warnings(chain: schema.ChainStatus) -> None:
    counts = chain.stores.counts_by_condition
    if missing_count := chain.stores.missing_increment_count:
        click.echo(
            f"Warning: {counts['missing-increments']:,} stores have not resent at least {missing_count:,} increments "
            "since a restore; see `stores list --condition missing-increments`. A revoked store needs a new token."
        )
    if chain.uncounted_resend_count:
        click.echo(f"Warning: {chain.uncounted_resend_count:,} masked increments are lost with the aggregator's log.")
    if unconfirmed_count := counts.get("unconfirmed"):
        click.echo(describe_unconfirmed_stores(unconfirmed_count))


def _format_counts(counts: Mapping[str, int]) -> str:
    return ", ".join(f"{format_range(label)}: {count:,}" for label, count in counts.items())
