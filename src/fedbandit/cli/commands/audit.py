from pathlib import Path

import click

from fedbandit.cli.output import json_option, print_table, write_json
from fedbandit.client.budget.audit import build_audit_report
from fedbandit.client.store_client import load_store_config


@click.command("audit")
@click.argument(
    "config_path", metavar="[STORE_TOML]", type=click.Path(dir_okay=False, path_type=Path), default="store.toml"
)
@json_option
def command(config_path: Path, json_path: Path | None) -> None:
    """List a store's sealed increments and its privacy budget. The store may be running."""
    report = build_audit_report(*load_store_config(config_path))
    write_json(json_path, report, is_private=True)  # It includes increments that never left the store.
    if json_path == Path("-"):
        return
    click.echo(
        f"Store {report.store_id}: lifetime epsilon {report.lifetime_epsilon:.16g}, "
        f"for each customer_key, or for one checkout per increment without a key.\n"
        f"This period: at most {report.period_cost} of {report.period_limit} nanoepsilon spent per customer, "
        f"{report.charged_key_count} keys charged, {report.remaining_cost} left for keyless checkouts."
    )
    print_table(
        ["sequence", "state", "cost", "shared decisions", "keyless", "offers"],
        [
            (
                sealed.sequence,
                sealed.state,
                sealed.cost,
                sum(offer.decision_count for offer in sealed.offers),
                sealed.keyless_count,
                ", ".join(offer.offer_id for offer in sealed.offers),
            )
            for sealed in report.increments
        ],
    )
