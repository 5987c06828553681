"""Creates a chain's deployment directory: the replicas, `admin.toml` and one `store.toml` for each store."""

import functools
from collections.abc import Mapping
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from fedbandit.admin import enrolment
from fedbandit.admin.enrolment import ADMIN_FILE_NAME, STORES_DIRECTORY_NAME, AdminConfig
from fedbandit.admin.operator_records import CHANGES_FILE_NAME, TOKENS_FILE_NAME, ChangeRecords, TokenRecords
from fedbandit.coordinator.aggregation.connection import write_connection
from fedbandit.coordinator.operator_changes.changes import UpsertStores
from fedbandit.coordinator.state.genesis import create_state, encode_state
from fedbandit.coordinator.state.logged_time import LoggedTime
from fedbandit.protocol.aggregation import AggregatorLink
from fedbandit.protocol.catalogue import Catalogue
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.errors import ConfigurationError
from fedbandit.protocol.files import write_atomically
from fedbandit.protocol.limits import DEFAULT_UPLOAD_INTERVAL_S, Seconds
from fedbandit.protocol.store_config import PrivacyConfig, StoreConfig
from fedbandit.protocol.store_profile import StoreProfile
from fedbandit.server.config import load_replica_config
from fedbandit.server.deployment import CA_CERTIFICATE_FILE_NAME, ClusterOptions, create_directory, create_replicas
from fedbandit.server.http import generate_token, hash_token

DEFAULT_PRIVACY = PrivacyConfig(epsilon=1.0)


@dataclass(frozen=True, kw_only=True)
class DeploymentOptions(ClusterOptions):
    catalogue: Catalogue = field(default_factory=Catalogue)
    """A `campaign_start_s` of 0 stands for the time of creation."""
    privacy: PrivacyConfig = DEFAULT_PRIVACY
    upload_interval_s: Seconds = DEFAULT_UPLOAD_INTERVAL_S
    aggregator: AggregatorLink | None = None
    """If given, every store uses distributed privacy."""


@dataclass(frozen=True)
class Deployment:
    directory: Path
    replica_config_paths: list[Path]
    admin_config: AdminConfig
    store_configs: dict[str, StoreConfig]

    @property
    def admin_config_path(self) -> Path:
        return self.directory / ADMIN_FILE_NAME

    @property
    def store_config_paths(self) -> dict[str, Path]:
        directory = self.directory / STORES_DIRECTORY_NAME
        return {store_id: enrolment.get_store_config_path(directory, store_id) for store_id in self.store_configs}


def create_deployment(
    directory: Path,
    options: DeploymentOptions,
    stores: Mapping[str, str],
    *,
    profiles: Mapping[str, StoreProfile] | None = None,
    write_store_files: bool = True,
) -> Deployment:
    """`stores` maps each store's ID to its segment. On an error, `directory` is left as it was."""
    _validate_settings(options)
    privacy = options.privacy
    if options.aggregator is not None:
        privacy = msgspec.structs.replace(privacy, aggregator_key=options.aggregator.public_key)
    admin_token, now_s = generate_token(), options.clock.get_time_s()
    tokens = {store_id: generate_token() for store_id in stores}
    enrolments = tuple(
        enrolment.create_enrolment(store_id, segment, tokens[store_id], privacy) for store_id, segment in stores.items()
    )
    state = create_state(
        time_s=now_s,
        admin_token_hash=hash_token(admin_token),
        upload_interval_s=options.upload_interval_s,
        catalogue=msgspec.structs.replace(
            decode_message(encode_message(options.catalogue), Catalogue),
            campaign_start_s=options.catalogue.campaign_start_s or now_s,
        ),
        enrolments=decode_message(encode_message(UpsertStores(enrolments)), UpsertStores).stores,
        profiles=profiles,
    )
    state.default_budget = enrolment.convert_to_budget(privacy)
    # A single replica's clock is no better evidence than this machine's.
    state.logged_time = LoggedTime(state.time_ms, is_provisional=options.replica_count > 1)
    with create_directory(directory):
        replica_config_paths = create_replicas(directory, options, encode_state(state))
        if options.aggregator is not None:
            write_connection(replica_config_paths, options.aggregator)
        admin = AdminConfig(
            format_version=2,
            token=admin_token,
            replica_urls=tuple(load_replica_config(path).url for path in replica_config_paths),
            ca_certificate=(directory / CA_CERTIFICATE_FILE_NAME).read_text(),
            upload_interval_s=options.upload_interval_s,
            privacy=privacy,
            public_names=options.public_names,
        )
        write_atomically(directory / ADMIN_FILE_NAME, msgspec.toml.encode(admin))
        TokenRecords(directory / TOKENS_FILE_NAME).add_tokens(tokens.items(), privacy)
        ChangeRecords(directory / CHANGES_FILE_NAME).create_file()
        limit_to_store = functools.cache(state.catalogue.limit_to_store)
        time_zones = {store_id: profile.time_zone for store_id, profile in (profiles or {}).items()}
        store_configs = {
            store_id: enrolment.build_store_config(
                admin, store_id, token, limit_to_store(stores[store_id], None), time_zones.get(store_id, "")
            )
            for store_id, token in tokens.items()
        }
        if write_store_files:
            enrolment.write_store_files(directory / STORES_DIRECTORY_NAME, store_configs.values())
    return Deployment(directory, replica_config_paths, admin, store_configs)


class _Settings(msgspec.Struct):
    privacy: PrivacyConfig
    upload_interval_s: Seconds


def _validate_settings(options: DeploymentOptions) -> None:
    try:
        msgspec.convert(msgspec.to_builtins(_Settings(options.privacy, options.upload_interval_s)), _Settings)
    except msgspec.ValidationError as error:
        raise ConfigurationError(f"invalid deployment settings: {error}") from error
