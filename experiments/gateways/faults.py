"""The fault tests with every store behind three gateways, which fail too: python -m experiments.gateways.faults

It takes the options of `python -m tests.faults`.
"""

import contextlib
import runpy
import signal
import sys

from msgspec.structs import replace

import fedbandit.coordinator.replica
from experiments.gateways.deployment import Gateways
from experiments.gateways.replica import create_coordinator
from tests.faults import cluster, run
from tests.faults.__main__ import main
from tests.faults.fault import define_fault

GATEWAY_COUNT = 3
REPLICA_MODULE = "tests.faults.replica_process"
REPLICA_ARGUMENT = "--as-replica"
GATEWAY_FAULTS = []
running_gateways: list[Gateways] = []


@define_fault(GATEWAY_FAULTS, exclusion_group="gateway")
def kill_gateway(system, random_source):
    running_gateways[0].kill_gateway(index := random_source.randrange(GATEWAY_COUNT))
    yield f"gateway {index}"
    running_gateways[0].start_gateway(index)


@define_fault(GATEWAY_FAULTS, exclusion_group="gateway")
def pause_gateway(system, random_source):
    """It resumes with reports and replies from before the pause."""
    running_gateways[0].send_signal(index := random_source.randrange(GATEWAY_COUNT), signal.SIGSTOP)
    yield f"gateway {index}"
    running_gateways[0].send_signal(index, signal.SIGCONT)


@define_fault(GATEWAY_FAULTS, exclusion_group="gateway")
def revoke_gateway(system, random_source):
    """It keeps accepting stores, and reaches no core."""
    running_gateways[0].revoke_tokens([index := random_source.randrange(GATEWAY_COUNT)])
    yield f"gateway {index}"
    running_gateways[0].revoke_tokens([])


class GatewayReplica(cluster.Replica):
    def __init__(self, *arguments) -> None:
        super().__init__(*arguments)
        index = self._command.index(REPLICA_MODULE)
        self._command[index : index + 1] = [__spec__.name, REPLICA_ARGUMENT]


@contextlib.contextmanager
def start_stores_behind_gateways(deployment_directory, *arguments, start_stores=run.start_stores, fleet=run.Fleet):
    """The probes of recovery still ask the replicas."""
    with Gateways(deployment_directory, GATEWAY_COUNT) as gateways:
        running_gateways.append(gateways)
        run.Fleet = lambda configs, *rest: fleet([replace(each, replica_urls=gateways.urls) for each in configs], *rest)
        with start_stores(deployment_directory, *arguments) as system:
            yield system
        gateways.check_running()


if __name__ == "__main__":
    if sys.argv[1:2] == [REPLICA_ARGUMENT]:
        del sys.argv[1]
        fedbandit.coordinator.replica.create_coordinator = create_coordinator
        runpy.run_module(REPLICA_MODULE, run_name="__main__")
    else:
        cluster.Replica, run.start_stores = GatewayReplica, start_stores_behind_gateways
        run.FAULTS.update({fault.name: fault for fault in GATEWAY_FAULTS})
        next(each for each in main.params if each.name == "fault_names").type.choices = tuple(run.FAULTS)
        main()
