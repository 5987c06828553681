"""python -m tests.faults.summarize REPORT.json...: the counts and the fault costs of several runs together."""

import json
import sys
from pathlib import Path

from tests.faults.report import COUNT_KEYS, publish_report


def combine_reports(reports: list[dict]) -> dict:
    counts = {key: sum(report[key] for report in reports) for key in COUNT_KEYS}
    lists = {key: [item for report in reports for item in report[key]] for key in ("rounds", "storms", "violations")}
    return counts | lists


if __name__ == "__main__":
    sys.exit(publish_report(combine_reports([json.loads(Path(path).read_text()) for path in sys.argv[1:]]), None))
