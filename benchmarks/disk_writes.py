"""Measures the daily disk writes of an agent and of its Python and Node.js terminals.

Each terminal has a checkout every 2 s, and reports every outcome. Payloads have 200 characters.
Linux counts each page that a process dirties, without the file system's own journal.
"""

import itertools
import random
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path

import click
import psutil
from msgspec.structs import replace

from benchmarks.decisions import start_agent
from benchmarks.large_catalogue import start_launch
from fedbandit.cli.output import json_option, write_json
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.clock import DAY_S

PYTHON_TERMINAL_COUNT = 4
WARM_UP_S = 20.0
PYTHON_PROGRAM = """
import random, sys, time
from fedbandit import TerminalClient
with TerminalClient(sys.argv[1], state_path=sys.argv[2], timeout_s=1) as terminal:
    while True:
        decision = terminal.select_offer(customer_key=str(random.random()), match_levels={"offer-0001": 1})
        terminal.record_outcome(decision.decision_id, random.random() < 0.1)
        time.sleep(2)
"""
NODE_PROGRAM = f"""
import {{ setTimeout as sleep }} from "node:timers/promises";
import {{ Terminal }} from "{(Path(__file__).parents[1] / "examples" / "terminal.mjs").as_uri()}";
const terminal = new Terminal({{ url: process.argv[1], statePath: process.argv[2], timeoutMs: 1000 }});
for (let second = 0; ; second++) {{
  await Promise.all([terminal.synchronizeAgent(), terminal.saveState(), sleep(1000)]);
  if (second % 2) continue;
  const decision = await terminal.selectOffer(String(Math.random()), {{ "offer-0001": 1 }});
  terminal.recordOutcome(decision.decision_id, Math.random() < 0.1);
}}
"""


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--offers", "offer_count", type=click.IntRange(2), default=600)
@click.option("--caps", "capped_count", type=click.IntRange(0), default=60, help="Offers with both caps.")
@click.option("--duration", "duration_s", type=click.FloatRange(10), default=600.0)
@click.option("--uploaders", "uploader_count", type=click.IntRange(1, 599), default=1, help="599 make it a launch.")
@json_option
def main(offer_count: int, capped_count: int, duration_s: float, uploader_count: int, json_path: Path | None) -> None:
    commands = {f"python-{index}": [sys.executable, "-c", PYTHON_PROGRAM] for index in range(PYTHON_TERMINAL_COUNT)}
    commands["node"] = ["node", "--input-type=module", "--eval", NODE_PROGRAM]
    indexes, end_s, random_source = itertools.count(), time.time() + 7 * DAY_S, random.Random(0)

    def edit_offer(offer: Offer) -> Offer:
        caps = {"print_cap": 10**7, "redemption_cap": 10**6} if next(indexes) < capped_count else {}
        return replace(offer, payload=random_source.randbytes(100).hex(), end_s=end_s, **caps)

    with ExitStack() as stack:
        _, config_path = stack.enter_context(
            start_launch(offer_count, duration_s + WARM_UP_S, uploader_count, edit_offer=edit_offer)
        )
        agent, url = stack.enter_context(start_agent(config_path))
        processes = {"agent": psutil.Process(agent.pid)}
        for name, command in commands.items():
            terminal = stack.enter_context(subprocess.Popen([*command, url, config_path.with_name(name)]))
            stack.callback(terminal.kill)
            processes[name] = psutil.Process(terminal.pid)
        time.sleep(WARM_UP_S)
        start_bytes = {name: each.io_counters().write_bytes for name, each in processes.items()}
        time.sleep(duration_s)
        if exited := [name for name, each in processes.items() if each.status() == psutil.STATUS_ZOMBIE]:
            raise click.ClickException(f"these processes have exited: {exited}")
        gb_per_day = {
            name: round((each.io_counters().write_bytes - start_bytes[name]) / duration_s * 86_400 / 1e9, 3)
            for name, each in processes.items()
        }
    click.echo(f"gb_per_day: {gb_per_day}")
    write_json(json_path, {"gb_per_day": gb_per_day})


if __name__ == "__main__":
    main()
