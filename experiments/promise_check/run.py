"""One run: phases of faults, a quiet period after each, and a final audit of the replicas and the stores' files."""

import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from experiments.promise_check import faults
from experiments.promise_check.chain import RECOVERY_TIMEOUT_S, Chain, Client, wait_until
from experiments.promise_check.history import BUDGET_NANOEPSILON, RECALL_OFFER_IDS, RENEWAL_S, Record, read_history
from experiments.promise_check.operators import Operators
from fedbandit import StoreClient

QUIET_DURATION_S = 40.0
"""Above the 30 s within which a store obeys a recall."""
STORE_IDS = [
    *("intact-0", "intact-1", "intact-agent", "intact-budget", "intact-limited", "intact-revoked"),
    *("copied-renewed", "copied-0", "copied-renewed-agent", "copied-budget", "copied-budget-agent"),
    *("intact-budget-renewed", "copied-budget-renewed"),
]
"""Only `copied` stores lose or copy their state. `budget` stores have few customers, who can each pay 5 increments."""
LIMITED_INCREMENT_COUNT = 12


def create_clients(chain: Chain, is_distributed: bool) -> None:
    for store_id in STORE_IDS:
        options = {"cost": BUDGET_NANOEPSILON // 2000 if is_distributed else 10**9, "customer_count": 0}
        if "budget" in store_id:
            options = {"cost": BUDGET_NANOEPSILON // 5, "customer_count": 12 if "renewed" in store_id else 40}
        if "agent" not in store_id:
            chain.clients.append(Client(chain, store_id, store_id, "store", **options))
            continue
        options["port"] = chain.allocate_port()
        chain.clients.append(Client(chain, store_id, store_id, "agent", **options))
        for index in range(2):
            chain.clients.append(Client(chain, f"{store_id}-terminal-{index}", store_id, "terminal", **options))


def create_injectors(chain: Chain, operators: Operators, options: Record) -> list[faults.Injector]:
    seed = options.seed
    injectors = [faults.CoordinatorInjector(chain, operators.backup_paths, seed, has_restores=options.has_restores)]
    injectors += [faults.Injector(chain, each, f"{seed}/{each.name}") for each in chain.aggregators]
    for each in chain.gateways + chain.clients:
        injectors.append(faults.LinkInjector(chain, each, f"{seed}/{each.name}/link"))
        if each in chain.gateways or each.role == "terminal":
            injectors.append(faults.Injector(chain, each, f"{seed}/{each.name}"))
        else:
            copies_state = each.name.startswith("copied")
            injectors.append(faults.StoreInjector(chain, each, f"{seed}/{each.name}", copies_state=copies_state))
    return injectors


def run_concurrently(functions: list[Callable[[], object]]) -> list:
    with ThreadPoolExecutor(len(functions)) as executor:
        return [future.result() for future in [executor.submit(function) for function in functions]]


def repeat_until(end_s: float, function: Callable[[], None]) -> None:
    while time.time() < end_s:
        function()


def run_phase(
    chain: Chain, operators: Operators, injectors: list[faults.Injector], duration_s: float, revokes: bool
) -> None:
    end_s = time.time() + duration_s
    loops = (operators.change_recalls, operators.change_caps, operators.change_stores)
    functions = [partial(repeat_until, end_s, loop) for loop in loops]
    functions += [partial(injector.run_faults, end_s) for injector in injectors]
    if revokes:
        functions.append(lambda: (time.sleep(random.uniform(0, duration_s)), operators.revoke_token()))
    if revokes and len(chain.gateways) > 1:
        functions.append(lambda: (time.sleep(random.uniform(0.5, 1) * duration_s), operators.remove_gateway()))
    run_concurrently(functions)
    operators.set_paused(RECALL_OFFER_IDS[0], True)


def drain_stores(chain: Chain) -> None:
    """Wait until each store has a view of the last epoch and nothing to upload, or for the promised time."""
    chain.drain_path.touch()
    start_s, epoch = time.time(), chain.fetch_admin_json(chain.wait_for_replicas(), "replica")["epoch"]
    clients = [each for each in chain.clients if each.role != "terminal" and "revoked" not in each.name]

    def is_drained(client: Client) -> bool:
        status = client.read_status()
        return status.pending_sequence is None and (status.view_version or [0])[0] == epoch

    time.sleep(3)
    wait_until(lambda: all(map(is_drained, clients)), RECOVERY_TIMEOUT_S - QUIET_DURATION_S)
    chain.writer.write_record("drain", start_s=start_s, pending=[each.name for each in clients if not is_drained(each)])


def audit_final_state(chain: Chain) -> None:
    """A second report of a saved outcome is a duplicate."""
    for is_terminal in (True, False):
        clients = [each for each in chain.clients if (each.role == "terminal") == is_terminal]
        for client, exit_code in zip(clients, run_concurrently([each.stop_process for each in clients]), strict=True):
            chain.writer.write_record("stop", target=client.name, exit_code=exit_code)
    for replica in chain.replicas:
        reports = {name: chain.fetch_admin_json(replica, name) for name in ("totals", "stores", "offers")}
        chain.writer.write_record("export", replica=replica.name, **reports)
    outcomes = [each for each in read_history(chain.history_directory) if each.kind == "outcome"]
    for client in clients:
        with StoreClient.open(client.directory / "store.toml", start_thread=False) as store:
            codes = [each.code for each in outcomes if each.store_id == client.store_id]
            missing_codes = [code for code in codes if store.record_outcome(code, True) != "duplicate"]
        chain.writer.write_record("audit", store_id=client.store_id, missing_codes=missing_codes)


def record_history(directory: Path, options: Record) -> None:
    chain = Chain(directory, options.port, options.planted_bug)
    try:
        chain.start_coordinator(STORE_IDS, options.replica_count, options.is_distributed)
        for _ in range(options.gateway_count):
            chain.add_gateway()
        operators = Operators(chain, STORE_IDS, "intact-revoked", options.seed)
        limit = ("stores", "set-budget", "intact-limited", "--max-increments", LIMITED_INCREMENT_COUNT)
        assert operators.run_change({"increments/intact-limited": LIMITED_INCREMENT_COUNT}, *limit)
        renewed_ids = [each for each in STORE_IDS if "renewed" in each]
        chain.run_command("stores", "set-budget", *renewed_ids, f"--renew-every-days={RENEWAL_S / 86_400}", check=True)
        operators.create_backup()
        create_clients(chain, options.is_distributed)
        run_concurrently([client.start_process for client in chain.clients])
        injectors = create_injectors(chain, operators, options)
        for index in range(options.phase_count):
            run_phase(chain, operators, injectors, options.phase_duration_s, revokes=index == options.phase_count - 1)
            operators.change_caps()
            time.sleep(QUIET_DURATION_S)
        drain_stores(chain)
        audit_final_state(chain)
    finally:
        chain.kill_processes()
