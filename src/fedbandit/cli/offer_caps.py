"""fedbandit offers caps, resume-caps and confirm-caps, and the warnings about caps."""

from pathlib import Path

import click
import msgspec

from fedbandit.admin.session import AdminSession
from fedbandit.cli.admin_options import session_option
from fedbandit.cli.output import json_option, print_table, write_json
from fedbandit.coordinator.caps.report import CapsReport, OfferCaps, describe_suspended_grants
from fedbandit.coordinator.operator_changes.changes import ConfirmCaps, ResumeGrants
from fedbandit.protocol.errors import InputError


@click.command("caps")
@session_option
@json_option
def list_caps(session: AdminSession, json_path: Path | None) -> None:
    """Show each cap, and how much of it stores have been granted. Only `coupons totals` shows what they have used."""
    report = session.client.get_caps()
    _print_report(report)
    write_json(json_path, report)


@click.command("resume-caps")
@click.option(
    "--forfeit",
    "forfeits_caps",
    is_flag=True,
    help="If the copies of settings.backup were lost or old: count every cap as granted. Others need confirm-caps.",
)
@session_option
def resume_caps(forfeits_caps: bool, session: AdminSession) -> None:
    """Grant quotas again after a restore.

    It states that a majority of the replicas had a current settings.backup, so that no grant is lost. If that is
    wrong, a cap can be exceeded.
    """
    session.apply_change(ResumeGrants(session.client.get_position().epoch, forfeits_caps))
    _print_report(session.client.get_caps())


@click.command("confirm-caps")
@click.argument("offer_ids", nargs=-1)
@click.option("--new", "is_new", is_flag=True, help="Before the restore, it had no cap above what is shown as granted.")
@click.option(
    "--repeated",
    "is_repeated",
    is_flag=True,
    help="The cap is back at its highest value from before the restore, so count it as granted.",
)
@click.option(
    "--later",
    "includes_later_caps",
    is_flag=True,
    help="No lost cap is left to repeat, so caps that are added or raised from now on need no confirmation.",
)
@session_option
def confirm_caps(
    offer_ids: tuple[str, ...], is_new: bool, is_repeated: bool, includes_later_caps: bool, session: AdminSession
) -> None:
    """Let offers get grants again after a restore that may have lost some.

    An offer is confirmed once, and its cap can then be raised as usual. If the statement is wrong, a cap can be
    exceeded.
    """
    if is_new + is_repeated != bool(offer_ids) or not (offer_ids or includes_later_caps):
        raise InputError("give offer IDs with either --new or --repeated, or give --later")
    new_ids, repeated_ids = (offer_ids, ()) if is_new else ((), offer_ids)
    session.apply_change(ConfirmCaps(session.client.get_caps().loss_epoch, new_ids, repeated_ids, includes_later_caps))
    _print_report(session.client.get_caps())


def warn_about_suspended_grants(report: CapsReport) -> None:
    if message := describe_suspended_grants(report):
        click.echo(f"Warning: {message}", err=True)


def _print_report(report: CapsReport) -> None:
    if report.offers:
        print_table(OfferCaps.__struct_fields__, map(msgspec.structs.astuple, report.offers))
    click.echo(
        f"Capped offers: {len(report.offers):,}. Stores that have asked for quotas: {report.claimed_store_count:,}."
    )
    if report.unreleased_round_count:
        click.echo("The last grants wait for a majority's settings.backup. If that lasts, see `fedbandit status`.")
    if report.loss_epoch and not report.is_suspended:
        click.echo("Since the restore, a cap that is added or raised needs `fedbandit offers confirm-caps`.")
    warn_about_suspended_grants(report)
