"""A real client and the real state machine, joined by a fake link and a manual clock."""

import functools
import math
import random
import resource
import signal
from contextlib import contextmanager
from dataclasses import dataclass, field, replace

import msgspec
import numpy as np

from fedbandit import StoreClient
from fedbandit.client.http.transport import TransportError
from fedbandit.client.storage.copy_detector import CopyDetector
from fedbandit.client.storage.database import Database
from fedbandit.client.storage.records import Records, Section, Table
from fedbandit.coordinator.caps.planning import plan_grants
from fedbandit.coordinator.operator_changes.changes import Enrolment
from fedbandit.coordinator.operator_changes.operator_commands import apply_change
from fedbandit.coordinator.serving.store_api import PARSERS, add_generation, answer_request
from fedbandit.coordinator.state import genesis
from fedbandit.coordinator.state.commands import PublishEstimates, ReportMirroredChange, SegmentEstimates, Tick
from fedbandit.coordinator.state.machine import CoordinatorMachine
from fedbandit.learning.store.planner import Discard, Seal, StorePlanner
from fedbandit.learning.store.sharing import MAX_KEYLESS_SPAN_S
from fedbandit.learning.view.demand import Demand
from fedbandit.learning.view.model import SegmentModel, encode_model
from fedbandit.learning.view.prior import create_default_prior
from fedbandit.privacy.budget import convert_to_nanoepsilon
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.clock import DAY_S
from fedbandit.protocol.codec import decode_message
from fedbandit.protocol.increment import Increment
from fedbandit.protocol.messages import UPLOAD_PATH, UploadRequest
from fedbandit.protocol.store_config import PrivacyConfig, StoreConfig
from fedbandit.server.http import hash_token

START_S = 1_800_000_000.0
STORE_ID = "store-1"
TOKEN = "0123456789abcdef"
OFFER_IDS = ("apple", "bread", "cheese")
CATALOGUE = Catalogue(tuple(Offer(offer_id, number) for number, offer_id in enumerate(OFFER_IDS)))
SHORT_WINDOW_S = 100.0
WINDOW_CATALOGUE = Catalogue(
    tuple(
        Offer(offer_id, number, outcome_window_s=SHORT_WINDOW_S if offer_id == "apple" else DAY_S)
        for number, offer_id in enumerate(OFFER_IDS)
    )
)
PRIVACY = PrivacyConfig(epsilon=1.0)
BUDGET = convert_to_nanoepsilon(1.0)
INCREMENT_COST = BUDGET // 5
SYNC_DURATION_S = 0.21
"""Long enough for three requests, with the padding between them."""
REPLICA_URLS = tuple(f"https://replica-{index}.test" for index in range(3))


@contextmanager
def fail_writes(max_file_bytes=0):
    """The kernel refuses to write a regular file beyond `max_file_bytes`, as it does on a full disk."""
    handler, limits = signal.signal(signal.SIGXFSZ, signal.SIG_IGN), resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (max_file_bytes, limits[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
        signal.signal(signal.SIGXFSZ, handler)


class ManualClock:
    scale = 1.0

    def __init__(self):
        self.monotonic_s = 1000.0
        self.true_s = START_S
        self.wall_error_s = 0.0

    def get_time_s(self):
        return self.true_s + self.wall_error_s

    def get_monotonic_s(self):
        return self.monotonic_s

    def to_real_s(self, duration_s):
        return duration_s

    def advance_time(self, duration_s):
        self.monotonic_s += duration_s
        self.true_s += duration_s


class Coordinator:
    clock_error_s = 0.0

    def __init__(
        self, clock, *, catalogue=CATALOGUE, period_limit=BUDGET, renewal_ms=None, upload_interval_s=600, segments=None
    ):
        """`segments` maps each store's ID to its segment. All stores have the same token."""
        self.clock = clock
        self.machine = CoordinatorMachine(
            genesis.create_state(
                time_s=clock.true_s,
                admin_token_hash=hash_token("admin"),
                upload_interval_s=upload_interval_s,
                catalogue=catalogue,
                enrolments=[
                    Enrolment(store_id, segment, hash_token(TOKEN), period_limit, renewal_ms)
                    for store_id, segment in (segments or {STORE_ID: "all"}).items()
                ],
            )
        )

    @property
    def account(self):
        return self.machine.state.accounts[STORE_ID]

    def apply_command(self, command):
        self.machine.apply_commands(self.machine.state.version.position + 1, [command])

    def apply_change(self, change):
        apply_change(self.machine.state, change)

    def grant_quotas(self):
        """Do what the leader and the copy of the settings do."""
        while commands := list(filter(None, plan_grants(state := self.machine.state))):
            self.apply_command(*commands)
        if state.quotas.round_count > state.quotas.released_count:
            self.apply_command(ReportMirroredChange("replica", state.change_position, state.quotas.round_count))

    def answer_request(self, path, body, held_s=0.0):
        time_ms, logged_time = round((self.clock.true_s + self.clock_error_s) * 1000), self.machine.state.logged_time
        self.apply_command(Tick("replica", 1, time_ms, time_correction_number=logged_time.correction_number))
        request = msgspec.structs.replace(PARSERS[path](hash_token(TOKEN), body), held_s=held_s)
        request = add_generation(self.machine.state, request)
        if answer_request(self.machine.state, request) is None:
            self.apply_command(request.command)
        self.grant_quotas()
        response = answer_request(self.machine.state, request)
        return response.status, response.body

    def publish_demand(self, download_interval_s=30.0, demand_fields=None, demand_index=0, **prior_fields):
        """Ask every store for 8 shared decisions of every offer in every slot, unless `demand_fields` differ."""
        ones = np.ones(len(OFFER_IDS))
        demand = replace(Demand(1.0, 1.0, 4, len(ones), 600.0, ones, 7.4 * ones, 10 * ones), **(demand_fields or {}))
        prior = replace(create_default_prior(ones, np.nan * ones, self.clock.true_s), **prior_fields)
        demands = *[replace(demand, panel_probability=0.0, final_probability=0.0)] * demand_index, demand
        model = encode_model(SegmentModel(np.arange(len(ones)), prior, demands, download_interval_s))
        self.publish_estimates(model)

    def publish_estimates(self, model):
        state, update = self.machine.state, SegmentEstimates("all", model)
        self.apply_command(PublishEstimates(state.estimates_revision, state.estimation_basis, (update,)))

    def publish_prior(self, rates, download_interval_s=30.0, **prior_fields):
        """Publish the mean `rates`, and ask for no evidence."""
        demand_fields = {"panel_probability": 0.0, "final_probability": 0.0}
        self.publish_demand(download_interval_s, demand_fields, log_path=np.log([rates]), **prior_fields)

    def create_backup(self):
        return genesis.encode_state(self.machine.state)

    def restore_backup(self, backup):
        epoch = self.machine.state.version.epoch
        state = genesis.decode_state(backup)
        genesis.start_epoch(state, unix_time_s=epoch + 1)
        self.machine = CoordinatorMachine(state)


@dataclass
class Exchange:
    time_s: float
    replica_url: str
    path: str
    body: bytes


@dataclass
class FakeLink:
    coordinator: Coordinator
    is_down: bool = False
    lost_reply_paths: set = field(default_factory=set)
    rewrite_reply: object = None
    exchanges: list = field(default_factory=list)
    close_times_s: list = field(default_factory=list)
    is_connected: bool = False

    def post(self, replica_url, path, body, timeout_s, on_wait):
        self.is_connected = True
        self.exchanges.append(Exchange(self.coordinator.clock.true_s, replica_url, path, body))
        if self.is_down:
            raise TransportError("the link is down")
        reply = self.coordinator.answer_request(path, body)
        if path in self.lost_reply_paths:
            raise TransportError("the reply was lost")
        return self.rewrite_reply(path, *reply) if self.rewrite_reply else reply

    def close(self):
        if self.is_connected:
            self.close_times_s.append(self.coordinator.clock.true_s)
        self.is_connected = False

    def list_sent_bytes(self):
        uploads = [exchange for exchange in self.exchanges if exchange.path == UPLOAD_PATH]
        return [decode_message(exchange.body, UploadRequest).sealed_bytes for exchange in uploads]

    def list_increments(self):
        return [decode_message(sealed_bytes, Increment) for sealed_bytes in dict.fromkeys(self.list_sent_bytes())]


class FixedPlanner:
    """Shares "apple" at every checkout, and seals `decision_count` decisions once their outcome windows have closed."""

    cost = INCREMENT_COST
    can_download_early = True
    next_event_s = math.inf
    match_level = None
    can_discard = True
    """After a restart or a long pause, an incomplete increment takes no more keyless decisions."""

    def __init__(self, decision_count=4):
        self.decision_count = decision_count
        self.open_count = 0
        self.wait_s = 0.0
        self.has_advanced = False

    def select_shared_offer(self):
        self.open_count -= 1
        return "apple" if self.open_count >= 0 else None

    def advance(self, status):
        self.open_count = self.decision_count - sum(status.shared_counts.values())
        idle_s = abs(status.now_s - status.last_decision_s)
        is_interrupted = idle_s >= MAX_KEYLESS_SPAN_S or not self.has_advanced
        self.has_advanced, wait_s = True, self.wait_s + status.report_lag_s
        if status.budget_left < self.cost:
            self.open_count = 0
        elif self.open_count <= 0 and idle_s >= wait_s and status.now_s >= status.earliest_seal_s:
            return Seal(("apple",), 1000, self.cost - 1000)
        elif 0 < self.open_count < self.decision_count and is_interrupted and self.can_discard:
            return Discard()
        return None

    def set_model(self, model, catalogue):
        self.wait_s = next((offer.outcome_window_s for offer in catalogue.offers if offer.offer_id == "apple"), 0.0)

    def cancel_plan(self):
        self.open_count = 0

    def draw_download_delay_s(self, now_s):
        return 60.0

    def dump(self):
        return b""


class SnapshotDetector(CopyDetector):
    """Takes a copy for the original, as after a snapshot of the whole machine."""

    def verify_marker(self, saved):
        return None if super().verify_marker(saved) is None else True


class SnapshotClient(StoreClient):
    copy_detector_class = SnapshotDetector


def downgrade_records(directory):
    """Leave what state format 3 would hold: one account for all customers, and no keys."""
    database = Database(directory)
    saved, changes = database.load_records(), Records()
    changes.put_section(Section.ACCOUNT, saved.decode_section(Section.ACCOUNT, list)[:4])
    changes.put_section(Section.UPLOADER, saved.decode_section(Section.UPLOADER, list)[:4])
    changes.delete_row(Table.SECTIONS, Section.MARKER)
    for row_id in saved.tables[Table.KEY_CHARGES]:
        changes.delete_row(Table.KEY_CHARGES, row_id)
    database.commit_records(changes, is_durable=True)
    database.close()


def limit_increment_cost(client_class, max_cost):
    """Return `client_class` with the product's planner, which then spends at most `max_cost` on an increment."""

    class LimitedPlanner(StorePlanner):
        def advance(self, status):
            budgets = {name: min(getattr(status, name), max_cost) for name in ("budget_left", "keyless_budget_left")}
            return super().advance(replace(status, **budgets))

    return type(client_class.__name__, (client_class,), {"planner_class": LimitedPlanner})


def add_no_noise(values, cost):
    return list(values)


def create_config(**overrides):
    fields = {
        "format_version": 2,
        "store_id": STORE_ID,
        "token": TOKEN,
        "replica_urls": REPLICA_URLS,
        "ca_certificate": "",
        "privacy": PRIVACY,
        "catalogue": CATALOGUE,
    }
    return StoreConfig(**(fields | overrides))


class Store:
    """A `StoreClient` without a thread, which a test can stop, crash and start again."""

    def __init__(self, coordinator, directory, *, config=None, create_planner=FixedPlanner, seed=0, **options):
        self.coordinator, self.clock, self.directory = coordinator, coordinator.clock, directory
        self.link = options.pop("link_class", FakeLink)(coordinator)
        self.create_planner = create_planner
        self.create_client = functools.partial(
            options.pop("client_class", StoreClient),
            config or create_config(),
            directory,
            clock=self.clock,
            transport=self.link,
            random_source=random.Random(seed),
            start_thread=False,
            **({"sampler": add_no_noise} | options),
        )
        self.start_client()

    @property
    def status(self):
        return self.client.get_status()

    def start_client(self):
        self.client = self.create_client(planner=self.create_planner())
        self.run_for(SYNC_DURATION_S)

    def crash_client(self):
        """Unlock the files without the commit that `close` makes, as the death of the process would."""
        self.client._database.close()

    def restart_after_crash(self):
        self.crash_client()
        self.start_client()

    def reboot_machine(self, downtime_s, wall_error_s=0.0):
        self.client.close()
        self.clock.true_s += downtime_s
        self.clock.monotonic_s, self.clock.wall_error_s = 0.0, wall_error_s
        self.start_client()

    def run_for(self, duration_s):
        end_s = self.clock.true_s + duration_s
        while (delay_s := self.client.run_step()) < end_s - self.clock.true_s:
            self.clock.advance_time(delay_s + 1e-6)
        self.clock.advance_time(max(0, end_s - self.clock.true_s))

    def skip_time(self, duration_s):
        """Like `run_for`, without the steps in between."""
        self.clock.advance_time(duration_s)
        self.run_for(2)

    def serve_customers(self, count, *, redeemed=True, **arguments):
        decisions = [self.client.select_offer(**arguments) for _ in range(count)]
        for decision in decisions:
            self.client.record_outcome(decision.decision_id, redeemed)
        return decisions

    def upload_increment(self):
        self.serve_customers(4)
        self.skip_time(601)
