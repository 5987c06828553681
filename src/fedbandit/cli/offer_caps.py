"""fedbandit offers caps and resume-caps, and the warnings about caps."""

from pathlib import Path

import click
import msgspec

from fedbandit.admin.session import AdminSession
from fedbandit.cli.admin_options import session_option
from fedbandit.cli.output import json_option, print_table, write_json
from fedbandit.coordinator.caps.report import CapsReport, OfferCaps
from fedbandit.coordinator.operator_changes.changes import ResumeGrants

SUSPENSION_WARNING = (
    "Warning: since the restore, stores get no new quotas of capped offers. Once every replica runs and all lost "
    "changes of offers are repeated, run `fedbandit offers resume-caps`."
)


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
    help="If the copies of settings.backup were lost or old: count every cap as granted. Raise it to print more.",
)
@session_option
def resume_caps(forfeits_caps: bool, session: AdminSession) -> None:
    """Grant quotas again after a restore.

    It states that a majority of the replicas had a current settings.backup, so that no grant is lost. If that is
    wrong, a cap can be exceeded.
    """
    session.apply_change(ResumeGrants(session.client.get_position().epoch, forfeits_caps))
    _print_report(session.client.get_caps())


def warn_about_suspended_grants(report: CapsReport) -> None:
    if report.offers and report.is_suspended:
        advice = " A store has quotas that the restore has lost, so that needs --forfeit." * report.has_lost_grants
        click.echo(SUSPENSION_WARNING + advice, err=True)


def _print_report(report: CapsReport) -> None:
    if report.offers:
        print_table(OfferCaps.__struct_fields__, map(msgspec.structs.astuple, report.offers))
    click.echo(
        f"Capped offers: {len(report.offers):,}. Stores that have asked for quotas: {report.claimed_store_count:,}."
    )
    if report.unreleased_round_count:
        click.echo("The last grants wait for a majority's settings.backup. If that lasts, see `fedbandit status`.")
    warn_about_suspended_grants(report)
