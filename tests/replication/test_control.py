"""Mutual TLS between supervisors, and the configuration that names them."""

import asyncio
import stat
from contextlib import closing

import msgspec
import pytest
from msgspec.structs import replace

from fedbandit.protocol.errors import ConfigurationError
from fedbandit.replication.certificates import (
    Credential,
    create_authority,
    issue_peer_certificate,
    issue_server_certificate,
    write_bundle,
)
from fedbandit.replication.configuration import ReplicationConfiguration, find_etcd
from fedbandit.replication.etcd.process import get_peer_listen_address
from fedbandit.replication.log import LogUnavailableError
from fedbandit.replication.supervisor.control import MAX_MESSAGE_BYTES, ControlTransport
from fedbandit.replication.supervisor.messages import Done, Propose, Start
from tests.replication.cluster import Deployment


@pytest.fixture
def deployment(tmp_path):
    return Deployment(tmp_path, 3, request_timeout_s=30.0)


def send_request(deployment, sender_configuration, name="b"):
    async def handle_request(epoch, request):
        return Done()

    async def run():
        with closing(await ControlTransport(deployment.get_configuration("a")).listen(handle_request, pytest.fail)):
            return await ControlTransport(sender_configuration).send(deployment.members["a"], 1, Start(name), 30)

    return asyncio.run(run())


def test_proposals_share_a_connection_that_is_opened_again_after_it_closes(deployment):
    async def run():
        received, sender = asyncio.Queue(), ControlTransport(deployment.get_configuration("b"))
        receiver = ControlTransport(deployment.get_configuration("a"))
        server = await receiver.listen(pytest.fail, lambda *arguments: received.put_nowait(arguments))
        with closing(server), closing(sender):
            for record in (b"first", b"second", bytes(MAX_MESSAGE_BYTES)):
                while not sender.post(deployment.members["a"], 1, Propose("b", record)):
                    await asyncio.sleep(0.01)
            assert [await received.get() for _ in range(2)] == [
                (1, Propose("b", b"first")),
                (1, Propose("b", b"second")),
            ]
            while received.empty():  # The oversized message closed the connection.
                sender.post(deployment.members["a"], 2, Propose("b", b"third"))
                await asyncio.sleep(0.01)
            assert await received.get() == (2, Propose("b", b"third"))

    asyncio.run(run())


def use_credential(deployment, credential):
    certificate_path, key_path = deployment.directory / "sender.pem", deployment.directory / "sender.key"
    credential.save(certificate_path, key_path)
    assert stat.S_IMODE(key_path.stat().st_mode) == 0o600
    return replace(deployment.get_configuration("b"), certificate_path=str(certificate_path), key_path=str(key_path))


def test_only_a_peer_certificate_from_the_bundle_is_accepted(deployment):
    authority = create_authority("test")
    sender = use_credential(deployment, issue_peer_certificate(authority, "b", [deployment.host]))
    with pytest.raises(LogUnavailableError, match="unreachable"):
        send_request(deployment, sender)

    write_bundle(deployment.directory / "ca.pem", [deployment.authority.certificate, authority.certificate])
    assert send_request(deployment, sender) == Done()

    sender = use_credential(deployment, issue_server_certificate(authority, "b", [deployment.host]))
    with pytest.raises(LogUnavailableError, match="unreachable"):
        send_request(deployment, sender)


@pytest.mark.parametrize(
    ("host", "listen_host", "expected"),
    [("a.test", None, "0.0.0.0"), ("localhost", None, "127.0.0.1"), ("::1", None, "::1"), ("a.test", "::1", "::1")],
)
def test_replica_does_not_listen_on_what_its_own_name_resolves_to(deployment, host, listen_host, expected):
    deployment.members["a"] = replace(deployment.members["a"], host=host)
    configuration = replace(deployment.get_configuration("a"), listen_host=listen_host)
    assert get_peer_listen_address(configuration)[0] == expected


def test_oversized_request_is_dropped(deployment):
    with pytest.raises(LogUnavailableError, match="unreachable"):
        send_request(deployment, deployment.get_configuration("b"), name="x" * MAX_MESSAGE_BYTES)


def test_missing_files_are_configuration_errors(deployment):
    with pytest.raises(ConfigurationError, match="key_path /missing"):
        ControlTransport(replace(deployment.get_configuration("a"), key_path="/missing"))
    with pytest.raises(ConfigurationError, match="no certificate for the key"):
        Credential.load(deployment.directory / "ca.pem", deployment.directory / "peer.key")
    with pytest.raises(ConfigurationError, match="/missing is not an executable"):
        find_etcd("/missing")


@pytest.mark.parametrize(
    ("change", "message"),
    [
        (lambda fields: fields["members"].pop(), "1, 3 or 5"),
        (lambda fields: fields.update(name="z"), "not among the members"),
        (lambda fields: fields["members"][1].update(name="a"), "unique"),
        (lambda fields: fields["members"][1].update(host="b,c=https://d"), "neither a host name"),
        (lambda fields: fields["members"][1].update(peer_port=fields["members"][0]["control_port"]), "different"),
    ],
)
def test_invalid_configuration_is_refused(deployment, change, message):
    fields = msgspec.json.decode(msgspec.json.encode(deployment.get_configuration("a")))
    change(fields)
    with pytest.raises(msgspec.ValidationError, match=message):
        msgspec.convert(fields, ReplicationConfiguration)
