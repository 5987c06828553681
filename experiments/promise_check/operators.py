"""Operators who run the product's commands during the faults. Each `change_NAME` loop has its own thread."""

import itertools
import random
import time
from datetime import UTC, datetime
from pathlib import Path

from experiments.promise_check.chain import Chain
from experiments.promise_check.history import RECALL_OFFER_IDS

CAP_PER_STORE = 90
"""A store prints that many in about 8 s, because no other offer is worth as much."""
DATED_LIFE_S = 40


class Operators:
    def __init__(self, chain: Chain, store_ids: list[str], revoked_store_id: str, seed: str) -> None:
        self._chain, self._store_ids, self._revoked_store_id = chain, store_ids, revoked_store_id
        self._random, self._numbers = random.Random(seed), itertools.count(2)
        self._flyers: list[list[dict]] = []
        self._is_paused = dict.fromkeys(RECALL_OFFER_IDS, False)
        self.backup_paths: list[Path] = []

    def run_change(self, settings: dict[str, object], *arguments) -> bool:
        """`settings` has the value that the command gives to each register that it writes."""
        start_s, result = time.time(), self._chain.run_command(*arguments)
        is_confirmed, command = result.returncode == 0, " ".join(map(str, arguments))
        fields = {"settings": settings, "command": command, "error": result.stderr[-600:]}
        fields["is_refused"] = "have been granted" in result.stderr or "cannot be lowered" in result.stderr
        self._chain.writer.write_record("change", start_s=start_s, is_confirmed=is_confirmed, **fields)
        return is_confirmed

    def change_recalls(self) -> None:
        """Two offers stay recalled for a long time, so that a late store shows."""
        offer_id = self._random.choices(RECALL_OFFER_IDS, (6, 3, 1, 1))[0]
        self.set_paused(offer_id, not self._is_paused[offer_id])
        value = next(self._numbers) / 1000
        self.run_change({"value/plain-0": value}, "offers", "revalue", "plain-0", f"{value:.4f}")
        time.sleep(self._random.uniform(0, 4))

    def set_paused(self, offer_id: str, is_paused: bool) -> None:
        self._is_paused[offer_id] = is_paused
        self.run_change({f"paused/{offer_id}": is_paused}, "offers", "pause" if is_paused else "resume", offer_id)

    def change_caps(self) -> None:
        """An offer for one store shows an excess that the prints forfeited by others would hide."""
        self.resume_caps()
        number, end_s = next(self._numbers), int(time.time()) + DATED_LIFE_S
        flyer = [{"id": f"cap-{number}-{each}", "cap": CAP_PER_STORE, "store_ids": each} for each in self._store_ids]
        flyer.append({"id": f"cap-{number}", "cap": 10 * len(self._store_ids), "store_ids": ""})
        flyer.append({"id": f"dated-{number}", "cap": 10 * len(self._store_ids), "store_ids": "", "end_s": end_s})
        raised = [each for each in (self._flyers[-1] if self._flyers else []) if self._random.random() < 0.3]
        for offer in raised:
            offer["cap"] += CAP_PER_STORE // 2
        path, settings = self._chain.directory / "flyer.csv", {}
        lines = ["offer_id,name,value,outcome_window_s,print_cap,store_ids,end"]
        for offer in flyer + raised:
            end = datetime.fromtimestamp(offer["end_s"], UTC).isoformat() if "end_s" in offer else ""
            lines.append(f"{offer['id']},{offer['id']},1000,1,{offer['cap']},{offer['store_ids']},{end}")
            settings[f"cap/{offer['id']}"], settings[f"store/{offer['id']}"] = offer["cap"], offer["store_ids"]
            settings[f"end/{offer['id']}"] = offer.get("end_s")
        path.write_text("\n".join(lines))
        if self.run_change(settings, "offers", "import", path):
            self._flyers.append(flyer)
            self._lower_cap(self._random.choice(self._random.choice(self._flyers[-2:])))
        if len(self._flyers) > 4:
            offer_ids = [offer["id"] for offer in self._flyers.pop(0)]
            self.run_change({f"retired/{each}": True for each in offer_ids}, "offers", "retire", *offer_ids)
        time.sleep(self._random.uniform(2, 6))

    def _lower_cap(self, offer: dict) -> None:
        """It must be refused if the stores may hold more."""
        path, cap = self._chain.directory / "lower.csv", offer["cap"] // 2
        path.write_text(f"offer_id,name,value,print_cap\n{offer['id']},{offer['id']},1000,{cap}\n")
        if self.run_change({f"cap/{offer['id']}": cap}, "offers", "import", path):
            offer["cap"] = cap

    def resume_caps(self) -> None:
        """No copy of `settings.backup` is ever old, so a plain `resume-caps` must be safe or refused."""
        report = self._chain.fetch_admin_json(self._random.choice(self._chain.replicas), "caps", 2.0)
        if report and report["is_suspended"] and not self.run_change({}, "offers", "resume-caps"):
            self.run_change({}, "offers", "resume-caps", "--forfeit")
        elif report and not report["is_suspended"] and (offer_ids := report["waiting_offer_ids"]):
            self.run_change({}, "offers", "confirm-caps", "--new", *offer_ids)  # changes.sqlite has every earlier cap.
            if self._random.random() < 0.5:
                self.run_change({}, "offers", "confirm-caps", "--later")

    def change_stores(self) -> None:
        self.create_backup()
        count = 2000 + next(self._numbers)
        store_id = self._store_ids[0]
        self.run_change({f"increments/{store_id}": count}, "stores", "set-budget", store_id, "--max-increments", count)
        store_id, path = self._random.choice(self._store_ids), self._chain.directory / "move.csv"
        path.write_text(f"store_id,segment\n{store_id},{store_id}.{count}\n")
        self.run_change({f"segment/{store_id}": f"{store_id}.{count}"}, "stores", "import", path)
        time.sleep(self._random.uniform(4, 12))

    def remove_gateway(self) -> None:
        """Its process keeps running."""
        name = self._chain.gateways[0].name
        self.run_change({f"gateway/{self._chain.get_gateway_url(0)}": True}, "gateways", "remove", name)

    def revoke_token(self) -> None:
        store_id = self._revoked_store_id
        self.run_change({f"revoked/{store_id}": True}, "stores", "revoke-token", store_id)

    def create_backup(self) -> None:
        path = self._chain.directory / f"{time.time_ns()}.backup"
        if self._chain.run_command("backup", "create", path).returncode == 0:
            self.backup_paths.append(path)
