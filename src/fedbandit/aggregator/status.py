"""The routes behind `fedbandit aggregator status`. They show nothing that the coordinator does not already know."""

from fedbandit.aggregator.machine import AggregatorMachine
from fedbandit.protocol.aggregation import SUMMARY_PATH, BatchSummary
from fedbandit.server.config import ReplicaConfig
from fedbandit.server.http import HttpRequest, Response, build_json_response
from fedbandit.server.replica_status import REPLICA_PATH, StatusReporter
from fedbandit.server.routes import Route, RouteContext, Routes


def create_status_routes(config: ReplicaConfig) -> Routes[RouteContext]:
    reporter = StatusReporter(config)

    async def get_replica(aggregator: RouteContext, request: HttpRequest) -> Response:
        return build_json_response(reporter.build_status(aggregator))

    return {
        ("GET", REPLICA_PATH): Route(get_replica, needs_quorum=False),
        ("GET", SUMMARY_PATH): Route(_summarize_batches),
    }


async def _summarize_batches(aggregator: RouteContext, request: HttpRequest) -> Response:
    machine: AggregatorMachine = aggregator.group_commit.replicated.machine
    return build_json_response(BatchSummary(machine.batch_count, machine.increment_count))
