"""A client that is generated from the agent's OpenAPI description works against that agent."""

import importlib
import json
import os
import subprocess
import sys
import threading
import urllib.request
from pathlib import Path

from openapi_spec_validator import validate

from fedbandit.client.agent.server import AgentServer
from fedbandit.protocol.catalogue import Offer
from tests.admin.harness import run_chain, wait_for_sync

PAYLOAD = 'Caf\u00e9  "20% off"\n8110\x1d01'
TOKEN = "0123456789abcdef"


def generate_client(url, directory):
    request = urllib.request.Request(f"{url}/openapi.json", headers={"Authorization": f"Bearer {TOKEN}"})
    with urllib.request.urlopen(request) as response:
        document = json.load(response)
    validate(document)
    (directory / "agent.json").write_text(json.dumps(document))
    arguments = ["generate", "--path=agent.json", "--meta=none", "--output-path=agent_client", "--fail-on-warning"]
    environment = os.environ | {"PATH": f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"}
    subprocess.run(
        [sys.executable, "-m", "openapi_python_client", *arguments], cwd=directory, env=environment, check=True
    )


def test_generated_client_calls_every_operation(tmp_path, monkeypatch):
    offers = (Offer("coffee", name="Coffee", payload=PAYLOAD), Offer("tea", name="Tea"))
    with (
        run_chain(tmp_path / "chain", offers=offers) as chain,
        chain.open_store("001") as store,
        AgentServer(store, "127.0.0.1", 0, TOKEN, None) as server,
    ):
        threading.Thread(target=server.serve_forever, daemon=True).start()
        wait_for_sync(store, lambda status: status.view_version)
        generate_client(server.url, tmp_path)
        monkeypatch.syspath_prepend(tmp_path)
        models = importlib.import_module("agent_client.models")
        client = importlib.import_module("agent_client").AuthenticatedClient(server.url, TOKEN)
        uncalled = {path.stem for path in (tmp_path / "agent_client/api/default").glob("[a-z]*.py")}

        def call_operation(name, **arguments):
            uncalled.discard(name)
            reply = importlib.import_module(f"agent_client.api.default.{name}").sync(client=client, **arguments)
            assert name in ("check_health", "get_openapi") or not getattr(reply, "additional_properties", None)
            return reply

        def create_checkout(level):
            return models.Checkout.from_dict({"eligible_offer_ids": ["coffee"], "match_levels": {"coffee": level}})

        with client:
            decision = call_operation("select_offer", body=create_checkout(2))
            assert (decision.offer_id, decision.payload, len(decision.view_version)) == ("coffee", PAYLOAD, 2)
            assert call_operation("select_offer", body=create_checkout(9)).error.endswith("from 0 to 7, not 9")
            assert (
                call_operation("record_outcome", body=models.Outcome(decision.coupon_code, True)).result == "recorded"
            )
            receipt = call_operation("select_offers", body=models.ReceiptCheckout(count=2))
            assert {each.offer_id: each.payload for each in receipt.decisions} == {"coffee": PAYLOAD, "tea": None}
            reports = models.Reports([models.Report(receipt.decisions[0].coupon_code, True)])
            assert call_operation("record_reports", body=reports).results == ["recorded"]
            ranking = call_operation("get_ranking", terminal_id="lane-1")
            assert ranking.payloads.to_dict() == {"coffee": PAYLOAD}
            assert call_operation("get_ranking", payloads_tag=ranking.payloads_tag).payloads is None
            assert len(call_operation("get_allowed_offers", body=models.AllowedOffersRequest(["tea"])).offers) == 2
            assert call_operation("record_departure", terminal_id="lane-1").to_dict() == {}
            assert call_operation("get_status").decision_count == 2
            assert call_operation("check_health")["status"] == "ok"
            assert "fedbandit_store_" in call_operation("get_metrics")
            assert call_operation("get_openapi")["openapi"] == "3.1.0"
        server.shutdown()
    assert not uncalled
