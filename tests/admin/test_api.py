"""The admin API, the metrics and the logs of one running replica, as another program sees them."""

import json
import re
import shutil
import subprocess
from pathlib import Path
from typing import get_args

import pytest
from hypothesis import given
from hypothesis import strategies as st
from openapi_schema_validator import OAS31Validator
from openapi_spec_validator import validate
from prometheus_client.parser import text_string_to_metric_families

from fedbandit.coordinator.admin import schema
from fedbandit.protocol.limits import Identifier, Version
from fedbandit.protocol.store_config import HexKey, ReplicaUrl
from fedbandit.replication.configuration import Name
from tests.admin.harness import run_chain, upload_evidence
from tests.coordinator.live import ReplicaClient
from tests.waiting import wait_until

PROMETHEUS_DIRECTORY = Path(__file__).parents[2] / "deploy" / "prometheus"


@pytest.fixture(scope="module")
def chain(tmp_path_factory):
    with run_chain(tmp_path_factory.mktemp("chain")) as chain:
        upload_evidence(chain, "001", "002")
        wait_until(lambda: chain.admin.get_estimates("city")[0].rank)
        yield chain


def send_request(chain, path, token=None, body=None):
    headers = {"Authorization": f"Bearer {token or chain.deployment.admin_config.token}"}
    return ReplicaClient(chain.deployment).send("GET" if body is None else "POST", path, body, headers)


def get_openapi(chain):
    return json.loads(send_request(chain, schema.OPENAPI_PATH, "no-token-needed")[1])


def test_root_redirects_to_the_dashboard(chain):
    assert send_request(chain, "/", "no-token-needed")[0] == 302


def test_responses_match_the_openapi_description(chain):
    document = get_openapi(chain)
    validate(document)
    checked_count = 0
    for path, operations in document["paths"].items():
        content = operations.get("get", {}).get("responses", {}).get("200", {}).get("content", {})
        if "application/json" in content:
            status, body = send_request(chain, path)
            assert status == 200
            validator = OAS31Validator(content["application/json"]["schema"] | {"components": document["components"]})
            validator.validate(json.loads(body))
            checked_count += 1
    assert checked_count == 14


@pytest.mark.skipif(shutil.which("node") is None, reason="needs Node.js")
@pytest.mark.parametrize("flags", ["", "u"])
def test_javascript_and_the_replica_match_the_same_texts(chain, flags):
    patterns = []
    json.loads(json.dumps(get_openapi(chain)), object_hook=lambda node: patterns.append(node.get("pattern")))
    patterns = sorted(set(patterns) - {None})
    texts = ["0001", "Café 🍵", "A", "AZ", "0.3.0", "0" * 64, "0" * 65, "a\tb", "0001\n", "\n0001", "0" * 64 + "\n", ""]
    texts += ["https://host:443", "https://[::1]", "https://host\n"]
    script = """const [patterns, texts, flags] = JSON.parse(require("fs").readFileSync(0));
        console.log(JSON.stringify(patterns.map(pattern => texts.map(text => RegExp(pattern, flags).test(text)))));"""
    output = subprocess.check_output(["node", "-e", script], input=json.dumps([patterns, texts, flags]), text=True)
    sources = [get_args(each)[1].pattern for each in (Identifier, Version, HexKey, Name, ReplicaUrl)]
    expected = [[re.search(source, text) is not None for text in texts] for source in sources]
    assert sorted(json.loads(output)) == sorted(expected)


def test_each_route_opens_only_with_its_own_token(chain):
    tokens = {
        "adminToken": chain.run_command("token", "admin").strip(),
        "metricsToken": chain.run_command("token", "metrics").strip(),
        "viewerToken": chain.run_command("token", "viewer").strip(),
        "storeToken": chain.deployment.store_configs["001"].token,
    }
    for path, operations in get_openapi(chain)["paths"].items():
        ((method, operation),) = operations.items()
        if operation["security"] and not path.startswith("/v4"):
            for name, token in tokens.items():
                status, _ = send_request(chain, path, token, b"" if method == "post" else None)
                accepted = {*operation["security"][0], *(["adminToken"] if path == schema.DASHBOARD_PATH else [])}
                assert (status != 401) == (name in accepted), (path, name)
    for path in (
        schema.DASHBOARD_STORES_PATH,
        schema.DASHBOARD_STORES_EXPORT_PATH,
        schema.DASHBOARD_ESTIMATES_EXPORT_PATH,
    ):
        assert [send_request(chain, path, token)[0] for token in tokens.values()] == [200, 401, 200, 401]


def test_repeated_command_id_is_applied_once(chain):
    def submit_value(command_id, value):
        change = {"type": "update_offers", "offer_ids": ["bread"], "value": value}
        return send_request(chain, schema.CHANGES_PATH, body=json.dumps({"command_id": command_id, "change": change}))

    first_response = submit_value("first", 2)
    submit_value("second", 3)
    assert submit_value("first", 2) == first_response
    assert chain.admin.get_catalogue().offers[1].value == 3


@pytest.mark.parametrize(
    ("path", "status"),
    [("/admin/v2/stores?format=xml", 400), ("/admin/v2/stores?store_id=", 404), ("/dashboard?segment=%ff", 404)],
)
def test_invalid_query_is_refused(chain, path, status):
    assert send_request(chain, path)[0] == status


JSON_VALUES = st.recursive(st.none() | st.booleans() | st.integers() | st.floats() | st.text(max_size=3), st.lists)
CHANGE_TYPES = st.sampled_from(["upsert_stores", "upsert_offers", "update_offers", "set_store_token", "set_campaign"])
CHANGE_FIELDS = st.sampled_from(["stores", "offers", "offer_ids", "value", "store_id", "token_hash", "start_s"])


@given(change_type=CHANGE_TYPES, fields=st.dictionaries(CHANGE_FIELDS, JSON_VALUES, max_size=2))
def test_any_change_gets_a_summary_or_a_typed_refusal(chain, change_type, fields):
    request = {"command_id": "fuzzed", "is_dry_run": True, "change": {"type": change_type, **fields}}
    status, body = send_request(chain, schema.CHANGES_PATH, body=json.dumps(request))
    assert (status, json.loads(body).get("code")) in [(200, None), (400, "malformed")]


def test_metrics_cover_the_alert_rules(chain):
    _, body = send_request(chain, schema.METRICS_PATH, chain.run_command("token", "metrics").strip())
    families = list(text_string_to_metric_families(body.decode()))
    samples = {(item.name, *item.labels.values()): item.value for family in families for item in family.samples}
    assert samples["fedbandit_merged_increments_total",] == chain.admin.get_totals().merged_count
    assert samples["fedbandit_stores_by_last_contact", "never"] == 1
    assert samples["fedbandit_replica_available",] == 1
    alerted_names = set(re.findall(r"fedbandit_\w+", (PROMETHEUS_DIRECTORY / "alerts.yml").read_text()))
    gateway_names = {each.name for each in families if "gateway" in each.name}  # This chain has none, so no samples.
    assert alerted_names <= {name for name, *_ in samples} | gateway_names


@pytest.mark.skipif(shutil.which("promtool") is None, reason="needs Prometheus's promtool")
def test_alert_rules_fire_and_stay_quiet():
    subprocess.run(["promtool", "test", "rules", Path(__file__).with_name("alerts_test.yml")], check=True)


def test_log_is_json_without_tokens(chain):
    chain.run_command("stores", "rotate-token", "003")
    text = chain.cluster.config_paths[0].with_name("serve.log").read_text()
    assert "set_store_token" in [json.loads(line).get("change") for line in text.splitlines()]
    assert not re.search(r"[0-9a-f]{48}", text)
