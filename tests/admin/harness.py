"""Real replicas, real store clients and the real command line."""

import contextlib
import math
import threading
import time

from click.testing import CliRunner

from fedbandit import StoreClient, TerminalClient
from fedbandit.admin.client import AdminClient
from fedbandit.admin.deployment import DeploymentOptions, create_deployment
from fedbandit.admin.enrolment import ADMIN_FILE_NAME, get_store_config_path
from fedbandit.cli.main import main
from fedbandit.client.agent.server import AgentServer
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.store_config import PrivacyConfig
from fedbandit.server.config import load_replica_config
from fedbandit.server.deployment import find_replica_configs
from fedbandit.server.local_cluster import LocalCluster
from tests.client.harness import FixedPlanner
from tests.waiting import wait_until

OFFERS = tuple(Offer(offer_id, name=offer_id.title(), outcome_window_s=0.1) for offer_id in ("apple", "bread"))
STORES = {"001": "city", "002": "city", "003": "rural"}


class Chain:
    def __init__(self, directory, replica_count, offers=OFFERS, stores=STORES, profiles=None, **cluster_options):
        options = DeploymentOptions(
            **cluster_options,
            replica_count=replica_count,
            worker_count=1,
            catalogue=Catalogue(offers),
            privacy=PrivacyConfig(epsilon=1000.0),
            upload_interval_s=0,
        )
        self.deployment = create_deployment(directory, options, stores, profiles=profiles)
        self.directory = directory
        self.cluster = LocalCluster(self.deployment.replica_config_paths)

    @property
    def admin(self):
        return AdminClient.open(self.directory / ADMIN_FILE_NAME)

    def run_command(self, *arguments, exit_code=0):
        environment = {"FEDBANDIT_ADMIN_CONFIG": str(self.directory / ADMIN_FILE_NAME)}
        result = CliRunner().invoke(main, list(map(str, arguments)), env=environment, catch_exceptions=False)
        assert result.exit_code == exit_code, result.output
        return result.output

    def write_file(self, name, text):
        path = self.directory / name
        path.write_text(text, encoding="utf-8")
        return path

    def get_store_path(self, store_id):
        return get_store_config_path(self.directory / "stores", store_id)

    def open_store(self, store_id, *, is_sealing=True):
        planner = FixedPlanner() if is_sealing else FixedPlanner(decision_count=math.inf)
        return StoreClient.open(self.get_store_path(store_id), planner=planner)

    def reload_replica_list(self):
        self.cluster.config_paths = find_replica_configs(self.directory)
        self.cluster.configs = list(map(load_replica_config, self.cluster.config_paths))

    def restart_replicas(self, indexes):
        """The documented rolling restart."""
        for index in indexes:
            self.cluster.stop_replica(index)
            self.cluster.start_replica(index)
            self.cluster.wait_until_ready([index])


@contextlib.contextmanager
def run_chain(directory, replica_count=1, **options):
    chain = Chain(directory, replica_count, **options)
    with chain.cluster:
        yield chain


@contextlib.contextmanager
def open_terminal(store):
    """Yield a terminal that is connected to an agent for `store`."""
    with AgentServer(store, "127.0.0.1", 0, None, None) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        with TerminalClient(server.url, timeout_s=30) as terminal:
            yield terminal
        server.shutdown()


def serve_customer(store):
    store.record_outcome(store.select_offer().decision_id, redeemed=True)


def upload_increments(store, count=1):
    """Serve customers until `count` more increments are acknowledged."""
    expected_sequence = store.get_status().acknowledged_sequence + count
    wait_until(lambda: store.get_status().acknowledged_sequence >= expected_sequence or serve_customer(store))


def upload_evidence(chain, *store_ids):
    """The estimator trusts no single store, so an estimate needs at least two."""
    for store_id in store_ids:
        with chain.open_store(store_id) as store:
            upload_increments(store)
            wait_for_sync(store, lambda _, store_id=store_id: chain.admin.get_store(store_id).has_current_catalogue)


def wait_for_sync(store, is_expected):
    """Ask the store to contact the coordinator until `is_expected` accepts its status."""
    wait_until(lambda: is_expected(store.get_status()) or store.request_sync())


@contextlib.contextmanager
def run_load(chain):
    """Keep every store uploading. Afterwards, check that each sealed increment was merged and charged exactly once."""
    with contextlib.ExitStack() as stack:
        stores = {store_id: stack.enter_context(chain.open_store(store_id)) for store_id in STORES}
        is_finished = threading.Event()

        def serve_customers():
            while not is_finished.is_set():
                for store in stores.values():
                    serve_customer(store)
                time.sleep(0.02)

        thread = threading.Thread(target=serve_customers)
        thread.start()
        try:
            wait_for_progress(stores)
            yield stores
            wait_for_progress(stores)
        finally:
            is_finished.set()
            thread.join()
        wait_until(lambda: list_ledgers(chain) == list_store_ledgers(stores))


def wait_for_progress(stores):
    for store in stores.values():
        upload_increments(store)


def list_ledgers(chain):
    return {record.store_id: (record.merged_count, record.lifetime_cost) for record in chain.admin.get_stores()}


def list_store_ledgers(stores):
    statuses = {store_id: store.get_status() for store_id, store in stores.items()}
    return {store_id: (status.acknowledged_sequence, status.lifetime_cost) for store_id, status in statuses.items()}
