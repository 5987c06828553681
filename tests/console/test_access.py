"""Roles, sign-in and the audit trail on running replicas."""

import base64
import csv
import json
import shutil

import pytest

from fedbandit.coordinator.admin import schema
from fedbandit.coordinator.admin.routes import PERMISSIONS, ROUTES
from fedbandit.coordinator.console import paths
from fedbandit.coordinator.users.access import Permission
from fedbandit.coordinator.users.sign_ins import MAX_FAILURES_PER_NAME
from tests.admin.harness import Chain, run_chain
from tests.admin.test_recovery import restore_backup
from tests.console.harness import FormClient, create_user
from tests.coordinator.live import ReplicaClient
from tests.waiting import wait_until

ROLES = ("viewer", "editor", "admin")
EXPECTED_CREDENTIALS = {
    Permission.METRICS: {"metrics token"},
    Permission.DASHBOARD: {"viewer token", *ROLES, "admin token"},
    Permission.READ: {*ROLES, "admin token"},
    Permission.EDIT: {"editor", "admin", "admin token"},
    Permission.ADMINISTER: {"admin", "admin token"},
}
PUBLIC_PATHS = {"/", "/dashboard/", schema.OPENAPI_PATH, paths.SIGN_IN, paths.SIGN_OUT}


@pytest.fixture(scope="module")
def chain(tmp_path_factory):
    with run_chain(tmp_path_factory.mktemp("access") / "chain") as chain:
        chain.tokens = {role: create_user(chain, role, role) for role in ROLES}
        for kind in ("admin", "viewer", "metrics"):
            chain.tokens[f"{kind} token"] = chain.run_command("token", kind).strip()
        chain.tokens["store token"] = chain.deployment.store_configs["001"].token
        yield chain


def is_refused(page):
    return page.status in (401, 403) or page.headers.get("location", "").startswith(paths.SIGN_IN)


def list_changes(chain, *arguments):
    chain.run_command("changes", "list", *arguments, "--json", path := chain.directory / "changes.json")
    return json.loads(path.read_text())["changes"]


def test_every_route_has_a_permission():
    assert ROUTES.keys() == PERMISSIONS.keys(), "add each route to one of the tables in admin/routes.py"
    assert {path for (_, path), each in PERMISSIONS.items() if each is Permission.PUBLIC} == PUBLIC_PATHS
    assert {each for (method, _), each in PERMISSIONS.items() if method != "GET"} == {
        Permission.PUBLIC,
        Permission.EDIT,
        Permission.ADMINISTER,
    }
    for path in (schema.BACKUP_PATH, "/admin/v2/settings", schema.USERS_PATH):
        assert PERMISSIONS["GET", path] is Permission.ADMINISTER


def test_every_route_opens_for_exactly_the_credentials_of_its_permission(chain):
    sessions = {
        name: FormClient(chain).start_session(name, chain.tokens[name])
        for name in EXPECTED_CREDENTIALS[Permission.DASHBOARD]
    }
    for method, path in ROUTES:
        if (permission := PERMISSIONS[method, path]) is Permission.PUBLIC:
            continue
        is_page, expected = path.startswith("/dashboard"), EXPECTED_CREDENTIALS[permission]
        assert is_refused(FormClient(chain).send(method, path)), path
        accepted_tokens = {
            name
            for name, token in chain.tokens.items()
            if not is_refused(FormClient(chain).send(method, path, headers={"Authorization": f"Bearer {token}"}))
        }
        assert accepted_tokens == (
            set() if is_page and permission in (Permission.EDIT, Permission.ADMINISTER) else expected
        ), path
        accepted_sessions = {
            name
            for name, client in sessions.items()
            if not is_refused(client.get(path) if method == "GET" else client.post(path, {}))
        }
        assert accepted_sessions == (expected if is_page else set()), path


def test_cookie_is_secure_and_changes_with_each_sign_in_and_sign_out(chain):
    client = FormClient(chain)
    assert client.get("/").headers["location"] == paths.SIGN_IN
    client.get(paths.SIGN_IN)
    anonymous_cookie = client.cookie
    page = client.sign_in(" Editor", chain.tokens["editor"], next="/dashboard/changes?id=a")
    assert page.headers["location"] == "/dashboard/changes?id=a"
    assert {"Secure", "HttpOnly", "SameSite=Lax", "Path=/"} <= set(page.headers["set-cookie"].split("; "))
    assert client.cookie.startswith("__Host-") and chain.tokens["editor"] not in client.cookie
    session_cookie = client.cookie
    assert client.get(paths.CHANGES).status == 200
    backup = chain.admin.send_request(schema.BACKUP_PATH)
    assert session_cookie.partition("=")[2].encode() not in backup
    client.post(paths.SIGN_OUT, {})
    for cookie in (client.cookie, session_cookie, anonymous_cookie):
        client.cookie = cookie
        assert client.get(paths.CHANGES).headers["location"] == f"{paths.SIGN_IN}?next=%2Fdashboard%2Fchanges"


@pytest.mark.parametrize("target", ["//other.invalid", "https://other.invalid", "/dashboard.x", "/dashboard/\r\nx: y"])
def test_sign_in_leads_only_to_a_page(chain, target):
    assert FormClient(chain).sign_in("", chain.tokens["viewer token"], next=target).headers["location"] == "/dashboard"


def test_every_form_needs_its_csrf_token_and_the_same_origin(chain):
    client, other = (FormClient(chain).start_session("admin", chain.tokens["admin"]) for _ in range(2))
    fields = {"name": "admin", "token": chain.tokens["admin"]}
    for path in (path for method, path in ROUTES if method == "POST" and path.startswith("/dashboard")):
        for token in ("", "é", other.get_csrf_token()):
            assert client.post(path, fields | {"csrf_token": token}).status == 403, path
        for site in ("cross-site", "same-site"):
            assert client.post(path, fields, {"Sec-Fetch-Site": site}).status == 403, path
    assert client.get(paths.CHANGES).status == 200


def test_failed_sign_ins_lock_only_that_name(chain):
    client, token = FormClient(chain), create_user(chain, "locked", "viewer")
    wrong_tokens = [chain.tokens[name] for name in ("editor", "metrics token", "store token")] + ["", "x"]
    assert [client.sign_in("locked", each).status for each in wrong_tokens] == [401] * MAX_FAILURES_PER_NAME
    page = client.sign_in("locked", token)
    assert page.status == 429 and 0 < int(page.headers["retry-after"]) <= 60
    assert client.sign_in("viewer", chain.tokens["viewer"]).status == 303
    assert client.sign_in("x" * 9_000, token).status == 413


def test_failed_sign_ins_lock_nobody_out_if_the_relay_hides_their_address(tmp_path):
    chain = Chain(tmp_path / "chain", 1)
    path = chain.cluster.config_paths[0]
    path.write_text(f"handshake_timeout_s = 60\n{path.read_text()}")
    with chain.cluster:
        client, token = FormClient(chain), create_user(chain, "maria", "viewer")
        assert [client.sign_in("maria", "x").status for _ in range(MAX_FAILURES_PER_NAME + 1)][-1] == 429
        assert client.sign_in("maria", token).status == 303


def test_viewer_token_still_works_as_a_basic_password(chain):
    client = FormClient(chain)
    assert client.get("/dashboard").headers["www-authenticate"].startswith("Basic")
    password = base64.b64encode(f"any:{chain.tokens['viewer token']}".encode()).decode()
    assert client.send("GET", "/dashboard", headers={"Authorization": f"Basic {password}"}).status == 200


def is_challenged(chain, path, headers):
    page = FormClient(chain).send("GET", path, headers=headers)
    assert paths.SIGN_IN in (page.text if page.status == 401 else page.headers["location"])
    return page.status == 401


def test_proxy_credentials_and_links_of_other_sites_lead_to_the_sign_in_page(chain):
    credentials = {"Authorization": f"Basic {base64.b64encode(b'office:proxy').decode()}"}
    assert not is_challenged(chain, "/", credentials)
    assert not is_challenged(chain, paths.OFFERS, credentials | {"Sec-Fetch-Site": "none"})
    for path in (schema.DASHBOARD_PATH, paths.TREND, schema.DASHBOARD_GAINS_EXPORT_PATH):
        assert not is_challenged(chain, path, {"Sec-Fetch-Site": "cross-site"})
        assert is_challenged(chain, path, {"Sec-Fetch-Site": "same-origin"})
    assert f"{paths.SIGN_IN}?next=%2Fdashboard%2Ftrend" in FormClient(chain).get(paths.TREND).text


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a wall display's first request has the same headers")
def test_link_from_another_program_leads_to_the_sign_in_page(chain):
    assert not is_challenged(chain, paths.TREND, {"Sec-Fetch-Site": "none"})


def test_repeated_sign_in_keeps_its_session_but_starts_none_after_a_sign_out(chain):
    def send_sign_in():
        return client.post(paths.SIGN_IN, fields, {"Sec-Fetch-Site": "same-origin"}).status

    client = FormClient(chain)
    fields = {"csrf_token": client.get_csrf_token(), "name": "editor", "token": chain.tokens["editor"]}
    assert [send_sign_in(), send_sign_in(), client.get(paths.OFFERS).status] == [303, 303, 200]
    position, change = chain.admin.get_position(), {"pause": "apple", "base_epoch": 0, "base_number": 0, "nonce": "a"}
    page = client.post(paths.OFFER_STATE, change | {"csrf_token": "outdated"}, {"Sec-Fetch-Site": "same-origin"})
    assert page.status == 403 and "Submit again" in page.text and chain.admin.get_position() == position
    client.post(paths.SIGN_OUT, {})
    assert [send_sign_in(), client.get(paths.OFFERS).status] == [403, 303]


def test_command_line_of_a_user_needs_only_that_file(chain, tmp_path):
    config_paths = {role: shutil.copy(chain.directory / "users" / f"{role}.toml", tmp_path) for role in ROLES}

    def run_as(role, *arguments, exit_code=0):
        return chain.run_command(*arguments, "--config", config_paths[role], exit_code=exit_code)

    assert chain.tokens["admin token"] not in (tmp_path / "admin.toml").read_text()
    assert (tmp_path / "admin.toml").stat().st_mode & 0o077 == 0
    assert "apple" in run_as("viewer", "offers", "list") and "Offers" in run_as("viewer", "status")
    assert "has the role viewer" in run_as("viewer", "offers", "pause", "apple", exit_code=1)
    run_as("editor", "offers", "revalue", "apple", "2.5")
    for arguments in (("stores", "exclude", "003"), ("users", "remove", "viewer"), ("users", "list")):
        assert "needs the role admin" in run_as("editor", *arguments, exit_code=1)
    assert "deployment's admin.toml" in run_as("admin", "token", "rotate", exit_code=2)
    assert sorted(path.name for path in tmp_path.iterdir()) == ["admin.toml", "editor.toml", "viewer.toml"]
    run_as("admin", "users", "add", "=Zoë/..", "--role", "editor")
    assert "=Zoë/.." in run_as("admin", "users", "list")

    (entry,) = list_changes(chain, "--user", "editor", "--id", "apple")
    assert (entry["interface"], entry["differences"][0]["new"]) == ("cli", {"value": 2.5})
    assert "offer apple: value 1.0 -> 2.5" in run_as("viewer", "changes", "list", "--limit", 2)
    text = run_as("viewer", "changes", "list", "--user", "admin", "--format", "csv")
    rows = [(row["id"], row["field"], row["new"]) for row in csv.DictReader(text.splitlines())]
    assert rows == [("'=Zoë/..", "role", "editor"), ("'=Zoë/..", "token_hash", "(secret)")]
    assert not list_changes(chain, "--end", "2020-01-01")
    assert list_changes(chain, "--user", "Editor", "--id", "apple") == [entry]
    assert "update_offers" in chain.run_command("changes", "list", "--action", "pause", exit_code=1)


@pytest.mark.slow
def test_sessions_removals_and_the_trail_survive_a_failover_and_a_restore(tmp_path):
    def submit_pause(token, replica_index):
        body = {"command_id": "pause", "change": {"type": "update_offers", "offer_ids": ["apple"], "is_paused": True}}
        client, headers = ReplicaClient(chain.deployment, replica_index), {"Authorization": f"Bearer {token}"}
        return client.send("POST", schema.CHANGES_PATH, json.dumps(body), headers)[0]

    def list_statuses(client, replica_indexes):
        return [client.get(paths.CHANGES).status for client.replica_index in replica_indexes]

    with run_chain(tmp_path / "chain", 3) as chain:
        tokens = {name: create_user(chain, name, "editor") for name in ("eda", "eve")}
        create_user(chain, "ada", "admin")
        eda, eve = (FormClient(chain).start_session(*item) for item in tokens.items())
        chain.run_command("backup", "create", tmp_path / "old.backup")
        leader = chain.cluster.find_leader()
        first, second = followers = [index for index in range(3) if index != leader]
        assert submit_pause(tokens["eve"], leader) == 200
        chain.cluster.kill_replica(leader)
        assert [submit_pause(tokens["eve"], index) for index in followers] == [200, 200]
        assert list_statuses(eve, followers) == [200, 200]

        chain.run_command("users", "remove", "eve", "--config", chain.directory / "users" / "ada.toml")
        assert list_statuses(eve, followers) == [303, 303]
        assert submit_pause(tokens["eve"], first) == 401
        expected = list_changes(chain)
        assert [(each["user"], each["interface"]) for each in expected[3:]] == [("eve", "api"), ("ada", "cli")]

        chain.cluster.kill_replica(second)
        eda.replica_index = first
        wait_until(lambda: "has no quorum" in eda.get(paths.CHANGES).text)
        assert list_statuses(eve, [first]) == [303]
        newcomer = FormClient(chain, first)
        assert newcomer.sign_in("eda", tokens["eda"]).status == 303
        assert "remove_user" in newcomer.get(paths.CHANGES).text

        chain.cluster.stop_replica(first)
        restore_backup(chain, tmp_path / "old.backup")
        for index in range(3):
            chain.cluster.start_replica(index)
        chain.run_command("status", "--wait", 120)
        wait_until(lambda: list_changes(chain)[:-1] == expected)  # Replica 0 may be the one that missed the removal.
        assert [submit_pause(tokens["eve"], index) for index in range(3)] == [401] * 3
        assert list_statuses(eve, range(3)) == list_statuses(eda, range(3)) == [303] * 3
        assert list_statuses(eda.start_session("eda", tokens["eda"]), range(3)) == [200] * 3
