"""`fedbandit demo`, but its stores and its estimator expect the campaign to last `FULL_DURATION_S`.

Their decisions depend on the campaign's end, so only then is a short run the start of the full one.
"""

import dataclasses
from unittest import mock

from fedbandit.cli.commands.demo import command
from fedbandit.protocol.catalogue import Catalogue
from fedbandit.simulation.demo import campaign, run
from fedbandit.simulation.workload import Workload

FULL_DURATION_S = 900.0


def build_full_catalogue(workload: Workload, start_s: float, conditions: campaign.Conditions) -> Catalogue:
    return campaign.build_catalogue(dataclasses.replace(workload, duration_s=FULL_DURATION_S), start_s, conditions)


if __name__ == "__main__":
    with mock.patch.object(run, "build_catalogue", build_full_catalogue):
        command()
