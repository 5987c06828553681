"""Users of a coordinator without I/O, and a browser without JavaScript for running replicas."""

import html
import json
import os
import re
from typing import NamedTuple
from urllib.parse import urlencode

from fedbandit.coordinator.audit.reports import convert_entry
from fedbandit.coordinator.console import paths
from fedbandit.coordinator.operator_changes.change_api import check_new_command
from fedbandit.coordinator.operator_changes.changes import AddUser
from fedbandit.coordinator.state.commands import ApplyChange
from fedbandit.server.http import hash_token
from tests.coordinator.live import ReplicaClient
from tests.waiting import wait_until

MULTIPART_TYPE = "multipart/form-data; boundary=----boundary"


def submit_change(coordinator, change, token="admin", command_id=None, **fields):
    """Check and log `change` as a replica does. A user's token is the user's name."""
    command = ApplyChange(command_id or os.urandom(8).hex(), hash_token(token), change, True, **fields)
    check_new_command(coordinator.state, command)
    coordinator.apply(command)
    return coordinator.state.change_outcomes.get(command.command_id)


def add_user(coordinator, name, role, token=None):
    return submit_change(coordinator, AddUser(name, role, hash_token(token or name)))


def list_entries(state):
    return [convert_entry(entry) for entry in state.audit_trail]


def create_user(chain, name, role):
    """Return the token."""
    chain.run_command("users", "add", name, "--role", role, "--json", path := chain.directory / "user.json")
    return json.loads(path.read_text())["token"]


class Page(NamedTuple):
    status: int
    headers: dict
    text: str

    def get_field(self, name):
        return re.search(f'name="{name}" value="([^"]*)"', self.text)[1]


class FormClient:
    """It keeps its cookie when `replica_index` changes, as a browser behind a load balancer does."""

    def __init__(self, chain, replica_index=0):
        self.chain, self.replica_index, self.cookie = chain, replica_index, ""

    def send(self, method, path, body=None, headers=()):
        headers = {"Cookie": f"other=1; {self.cookie}", **dict(headers)}
        with ReplicaClient(self.chain.deployment, self.replica_index).connect() as connection:
            connection.request(method, path, body, headers)
            response = connection.getresponse()
            page = Page(response.status, dict(response.getheaders()), response.read().decode(errors="replace"))
        self.cookie = page.headers.get("set-cookie", self.cookie).partition(";")[0]
        return page

    def get(self, path):
        return self.send("GET", path)

    def post(self, path, fields, headers=()):
        return self.send("POST", path, urlencode({"csrf_token": self.get_csrf_token()} | fields), headers)

    def get_csrf_token(self):
        return self.get(paths.SIGN_IN).get_field("csrf_token")

    def sign_in(self, name, token, **fields):
        return self.post(paths.SIGN_IN, {"name": name, "token": token} | fields)

    def start_session(self, name, token):
        """A replica that is briefly without a quorum starts only a local session, so repeat the sign-in then."""

        def try_sign_in():
            page = self.sign_in(name, token)
            assert page.status == 303, page.text[-1_000:]
            return f'href="{paths.SIGN_IN}"' not in self.get("/dashboard/stores").text

        wait_until(try_sign_in)
        return self


def encode_multipart(fields, file_name=None, content=b""):
    parts = [(f'name="{name}"', value.encode()) for name, value in fields.items()]
    parts += [(f'name="file"; filename="{file_name}"', content)] * (file_name is not None)
    template = b"------boundary\r\nContent-Disposition: form-data; %b\r\n\r\n%b\r\n"
    return b"".join(template % (head.encode(), body) for head, body in parts) + b"------boundary--\r\n"


def read_form(page, action):
    """Return the values of the hidden and text fields."""
    text = re.search(f'<form[^>]* action="{action}".*?</form>', page.text, re.DOTALL)[0]
    pairs = re.findall(r'<input (?!type="checkbox")[^>]*?name="(\w+)" value="([^"]*)"', text)
    return {name: html.unescape(value) for name, value in pairs}


def read_confirmation(page):
    """Return the field that a ticked box for the change's consequences sends."""
    return {"confirmation": re.search(r'type="checkbox" name="confirmation" value="(\w+)"', page.text)[1]}


def upload_file(client, content, **fields):
    body = encode_multipart({"csrf_token": client.get_csrf_token()} | fields, "März.csv", content)
    return client.send("POST", paths.FLYER, body, {"Content-Type": MULTIPART_TYPE})
