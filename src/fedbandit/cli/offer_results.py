"""fedbandit offers rank, and fedbandit offers campaigns"""

import functools
from collections.abc import Callable
from datetime import UTC, tzinfo

import click

from fedbandit.admin.client import decode_body
from fedbandit.admin.session import AdminSession
from fedbandit.cli.admin_options import parse_argument_id, session_option
from fedbandit.cli.csv_options import add_date_options
from fedbandit.cli.output import format_option, print_table
from fedbandit.coordinator.admin import formatting, schema
from fedbandit.spreadsheets.readers import parse_period
from fedbandit.spreadsheets.time_cells import LOCAL_TIME

Query = dict[str, str | None]


def _add_selection_options(command: Callable[..., None]) -> Callable[..., None]:
    """Add the parameters `query`, with the fields of `ResultsQuery` that select periods, and `time_zone`."""

    @click.option("--campaign", type=click.IntRange(1), metavar="NUMBER", help="From `offers campaigns`.")
    @click.option("--start", default="", metavar="DATE", help="Use the recorded UTC days from this time on.")
    @click.option("--end", default="", metavar="DATE", help="A date without a time includes that whole day.")
    @click.option("--daily", is_flag=True, help="Show each recorded day separately.")
    @add_date_options
    @functools.wraps(command)
    def run_command(
        campaign: int | None,
        start: str,
        end: str,
        daily: bool,
        date_order: str | None,
        time_zone: tzinfo,
        **options: object,
    ) -> None:
        start_s, end_s = parse_period(start, end, date_order, time_zone)
        values = {
            "campaign": campaign,
            "start_s": start_s if start else None,
            "end_s": end_s,
            "daily": int(daily) or None,
        }
        query = {name: str(value) for name, value in values.items() if value is not None}
        command(query=query, time_zone=UTC if time_zone is LOCAL_TIME else time_zone, **options)

    return run_command


@click.command("rank")
@session_option
@click.option("--segment", type=parse_argument_id, metavar="NAME", help="Show only this segment.")
@click.option("--chain", "is_chain_wide", is_flag=True, help="Rank the offers over all stores instead.")
@_add_selection_options
@format_option
def rank_offers(
    session: AdminSession, segment: str | None, is_chain_wide: bool, query: Query, time_zone: tzinfo, output_format: str
) -> None:
    """Rank the offers in each segment by redemption rate times value, with 95% intervals.

    Without a campaign or a date, it ranks the active offers, or if there is none, those of the last campaign.
    """
    if is_chain_wide and segment:
        raise click.UsageError("give either --chain or --segment")
    query["segment"] = "" if is_chain_wide else segment
    if output_format != "table":
        click.echo(session.client.export_records(schema.ESTIMATES_PATH, format=output_format, **query), nl=False)
        return
    records = decode_body(session.client.export_records(schema.ESTIMATES_PATH, **query), list[schema.OfferEstimate])
    titles = ("segment", "rank", "offer_id", "value", "rate", "interval", "per checkout", "evidence age", "served")
    print_table(titles, ([*_format_estimate(each), _format_span(each, time_zone)] for each in records))
    if not records and query.keys() != {"segment"}:
        click.echo("No rates are recorded for this selection: no offer was served, or they have expired.", err=True)
    if stale_ids := sorted({each.offer_id for each in records if each.ignores_exclusions}):
        click.echo(
            f"Warning: the rates of {len(stale_ids):,} offers, such as {stale_ids[0]!r}, do not reflect a later "
            "`stores exclude` or `stores include`.",
            err=True,
        )


@click.command("campaigns")
@session_option
@click.option("--segment", type=parse_argument_id, metavar="NAME", help="Show this segment instead of the whole chain.")
@click.option("--all-segments", "lists_segments", is_flag=True, help="Show each segment instead.")
@_add_selection_options
@format_option
def list_campaigns(
    session: AdminSession,
    segment: str | None,
    lists_segments: bool,
    query: Query,
    time_zone: tzinfo,
    output_format: str,
) -> None:
    """Show each campaign's estimated gain over random offers, with its 95% interval."""
    if lists_segments and segment:
        raise click.UsageError("give either --all-segments or --segment")
    query["segment"] = None if lists_segments else segment or ""
    if output_format != "table":
        click.echo(session.client.export_records(schema.GAINS_PATH, format=output_format, **query), nl=False)
        return
    records = decode_body(session.client.export_records(schema.GAINS_PATH, **query), list[schema.GainEstimate])
    rows = (
        [each.campaign, each.segment or "(chain)", _format_span(each, time_zone), *_format_gain(each)]
        for each in records
    )
    print_table(("campaign", "segment", "served", "gain", "interval", "late evidence"), rows)


def _format_estimate(item: schema.OfferEstimate) -> list[object]:
    rank = item.rank or (None if item.state == "active" else item.state)
    cells: list[object] = [item.segment or "(chain)", rank, item.offer_id, formatting.format_mean_value(item.value)]
    rate, lower, upper, value = item.rate, item.rate_lower, item.rate_upper, item.expected_value
    if item.evidence_age_s is None or rate is None or lower is None or upper is None or value is None:
        return [*cells, None, None, None, formatting.describe_missing_estimate(item)]
    interval = f"{formatting.format_rate(lower)} to {formatting.format_rate(upper)}"
    age = formatting.format_duration(item.evidence_age_s)
    return [*cells, formatting.format_rate(rate), interval, formatting.format_value(value), age]


def _format_gain(item: schema.GainEstimate) -> list[object]:
    state = "ignored" if item.is_final else "counts"
    if item.gain is None or item.gain_lower is None or item.gain_upper is None:
        return [None, None, state]
    gain, lower, upper = map(formatting.format_gain, (item.gain, item.gain_lower, item.gain_upper))
    return [gain, f"{lower} to {upper}", state]


def _format_span(item: schema.OfferEstimate | schema.GainEstimate, time_zone: tzinfo) -> str | None:
    if item.start_s is None or item.end_s is None:
        return None
    return f"{formatting.format_minute(item.start_s, time_zone)} to {formatting.format_minute(item.end_s, time_zone)}"
