"""Renews the certificates of replicas and gateways, and rotates the authority that signs them.

Invariant: a replica's certificate verifies against every authority that a store.toml has ever named. Each authority
signs its successor, and the replicas send those cross certificates after their own.
"""

from collections.abc import Sequence
from datetime import datetime
from pathlib import Path
from typing import Any

import msgspec
from cryptography import x509

from fedbandit.admin.client import ServiceClient
from fedbandit.admin.deployment_directory import DeploymentDirectory
from fedbandit.admin.health import ReplicaReport, combine_gateways, probe_replicas
from fedbandit.protocol.errors import InputError
from fedbandit.protocol.files import has_file
from fedbandit.replication import certificates
from fedbandit.server.config import load_replica_config
from fedbandit.server.deployment import (
    CA_CERTIFICATE_FILE_NAME,
    CA_KEY_FILE_NAME,
    find_replica_configs,
    issue_certificates,
)
from fedbandit.server.gateway.config import find_gateway_configs, load_gateway_config

CROSS_CERTIFICATE_FILE_NAME = "ca-chain.crt"


class Authority:
    def __init__(self, directory: DeploymentDirectory) -> None:
        self._directory = directory
        self._bundle_path = directory.path / CA_CERTIFICATE_FILE_NAME
        self._key_path = directory.path / CA_KEY_FILE_NAME
        self._chain_path = directory.path / CROSS_CERTIFICATE_FILE_NAME
        self._credential = certificates.Credential.load(self._bundle_path, self._key_path)
        _check_distinct_key_paths(directory)

    @property
    def expiry(self) -> datetime:
        return self._credential.certificate.not_valid_after_utc

    @property
    def is_rotation_due(self) -> bool:
        """Whether the authority's own expiry shortens the certificates that it issues."""
        return certificates.compute_certificate_expiry(self._credential) == self.expiry

    def issue_certificates(self, replica_config_path: Path) -> None:
        config = load_replica_config(replica_config_path)
        certificates.write_bundle(Path(config.replication.ca_path), certificates.read_bundle(self._bundle_path))
        issue_certificates(self._credential, config, self._read_chain(), self._directory.read_public_names())

    def issue_gateway_certificate(self, gateway_config_path: Path) -> None:
        """It is only a server's, so it does not admit the gateway to the log."""
        config = load_gateway_config(gateway_config_path)
        certificates.write_bundle(Path(config.ca_path), certificates.read_bundle(self._bundle_path))
        hosts = [config.host, *self._directory.read_public_names()]
        server = certificates.issue_server_certificate(self._credential, config.name, hosts)
        server.save(Path(config.certificate_path), Path(config.key_path), self._read_chain())

    @property
    def starts_late(self) -> bool:
        """Whether a host with a slow clock can reject the authority, as it can one of release 0.1.0."""
        return self._credential.certificate.not_valid_before_utc > certificates.VALIDITY_START

    def renew_certificates(self) -> None:
        if self.starts_late:
            previous, self._credential = self._credential, certificates.backdate_authority(self._credential)
            others = [each for each in certificates.read_bundle(self._bundle_path) if each != previous.certificate]
            certificates.write_bundle(self._bundle_path, [self._credential.certificate, *others])
        for path in find_replica_configs(self._directory.path):
            self.issue_certificates(path)
        for path in find_gateway_configs(self._directory.path):
            self.issue_gateway_certificate(path)
        self._directory.update_admin_config(ca_certificate=self._bundle_path.read_text())

    def rotate_authority(self) -> None:
        """Sign with a new authority, and trust both. The key is replaced last, so an interruption loses nothing."""
        successor = certificates.create_authority("fedbandit")
        cross_certificate = certificates.cross_sign_authority(self._credential, successor)
        trusted = [successor.certificate, *certificates.read_bundle(self._bundle_path)]
        certificates.write_bundle(self._bundle_path, trusted)
        certificates.write_bundle(self._chain_path, [cross_certificate, *self._read_chain()])
        successor.save_key(self._key_path)
        self._credential = successor
        self.renew_certificates()

    def distrust_predecessors(self, client: ServiceClient[Any]) -> None:
        """Trust only the current authority, once every replica and gateway presents a certificate from it."""
        if not has_file(self._chain_path):
            raise InputError("there is no rotation to finish; run `fedbandit certificates rotate-authority` first")
        config = msgspec.structs.replace(client.config, ca_certificate=self._credential.certificate_pem.decode())
        for report in (reports := probe_replicas(type(client)(config))):
            if report.status is None:
                raise InputError(
                    f"{report.url} does not answer with a certificate from the new authority ({report.error}); "
                    "copy its directory to its host and restart it first"
                )
        self._check_gateway_certificates(reports)
        certificates.write_bundle(self._bundle_path, [self._credential.certificate])
        self.renew_certificates()

    def _check_gateway_certificates(self, reports: Sequence[ReplicaReport]) -> None:
        """The operator may not reach a gateway, so the expiry that it reports identifies its certificate."""
        expiries_s = {each.name: each.certificate_expiry_s for each in combine_gateways(reports)}
        for config in map(load_gateway_config, find_gateway_configs(self._directory.path)):
            expiry = certificates.read_validity(Path(config.certificate_path), Path(config.ca_path)).end
            if expiries_s.get(config.name, expiry.timestamp()) != expiry.timestamp():
                raise InputError(
                    f"the gateway {config.name} is not connected with its newest certificate; "
                    "copy its directory to its host and restart it first, or remove it"
                )

    def _read_chain(self) -> list[x509.Certificate]:
        return certificates.read_bundle(self._chain_path) if has_file(self._chain_path) else []


def _check_distinct_key_paths(directory: DeploymentDirectory) -> None:
    """With one absolute path for several replicas, each one's key would overwrite that of the replica on this host."""
    names_by_path: dict[Path, str] = {}
    for config in map(load_replica_config, find_replica_configs(directory.path)):
        for path in (config.key_path, config.replication.key_path):
            if (name := names_by_path.setdefault(Path(path).resolve(), config.name)) != config.name:
                raise InputError(
                    f"{name} and {config.name} both have the key_path {path}; "
                    "make the paths of keys and certificates relative to each replica.toml"
                )
