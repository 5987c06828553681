"""What the operator holds (`admin.toml`), and what enrolment gives to the coordinator and to each store."""

from collections.abc import Iterable
from pathlib import Path
from typing import Annotated, Literal
from urllib.parse import quote

import msgspec
from msgspec import Meta

from fedbandit.coordinator.operator_changes.changes import Enrolment
from fedbandit.coordinator.state.accounts import Budget
from fedbandit.privacy.budget import convert_to_nanoepsilon, convert_to_renewal_ms
from fedbandit.protocol.catalogue import Catalogue
from fedbandit.protocol.files import (
    create_directory_durably,
    limit_file_name,
    link_file,
    sync_paths,
    write_atomically,
    write_private_file,
)
from fedbandit.protocol.limits import Seconds
from fedbandit.protocol.store_config import (
    OFFERS_FILE_NAME,
    PrivacyConfig,
    ReplicaUrl,
    StoreConfig,
    Token,
    encode_offers_file,
)
from fedbandit.server.http import hash_token

STORES_DIRECTORY_NAME = "stores"
ADMIN_FILE_NAME = "admin.toml"
STORE_FILE_NAME = "store.toml"


class AdminConfig(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True):
    format_version: Literal[2]
    token: Token
    replica_urls: Annotated[tuple[ReplicaUrl, ...], Meta(min_length=1)]
    ca_certificate: str
    upload_interval_s: Seconds
    privacy: PrivacyConfig
    """The privacy mode of the stores that this operator enrols, and the most that their files may spend."""
    public_names: tuple[str, ...] = ()
    """Further names in the replicas' HTTPS certificates, such as a load balancer's."""
    user: str | None = None
    """Only in the file of a user, whose `token` it then holds. Nothing else in it is secret."""


def convert_to_budget(privacy: PrivacyConfig) -> Budget:
    return Budget(convert_to_nanoepsilon(privacy.epsilon), convert_to_renewal_ms(privacy.renew_every_days))


def create_enrolment(store_id: str, segment: str, token: str, privacy: PrivacyConfig) -> Enrolment:
    budget = convert_to_budget(privacy)
    return Enrolment(store_id, segment, hash_token(token), budget.period_limit, budget.renewal_ms)


def build_store_config(
    admin: AdminConfig, store_id: str, token: str, catalogue: Catalogue, time_zone: str = ""
) -> StoreConfig:
    return StoreConfig(
        format_version=2,
        store_id=store_id,
        token=token,
        replica_urls=admin.replica_urls,
        ca_certificate=admin.ca_certificate,
        upload_interval_s=admin.upload_interval_s,
        privacy=admin.privacy,
        catalogue=catalogue,
        time_zone=time_zone,
    )


def get_store_config_path(stores_directory: Path, store_id: str) -> Path:
    """Each store has a directory, whose name is its ID with unsafe characters and a leading dot percent-encoded."""
    name = "".join(character if character.isalnum() else quote(character, safe="") for character in store_id)
    return stores_directory / limit_file_name("%2E" + name[1:] if name.startswith(".") else name) / STORE_FILE_NAME


def write_store_files(stores_directory: Path, configs: Iterable[StoreConfig], *, is_atomic: bool = False) -> None:
    """All files are on disk when it returns. Without `is_atomic`, a power loss before then can empty a file.

    Encoding TOML is slow, so what stores share is encoded once.
    """
    write_file = write_atomically if is_atomic else write_private_file
    create_directory_durably(stores_directory)
    written_paths = [stores_directory]
    shared_texts: dict[StoreConfig, bytes] = {}
    offers_paths: dict[tuple[int, str], Path] = {}
    for config in list(configs):  # The list keeps each catalogue alive, so that its `id` stays unique.
        shared = msgspec.structs.replace(config, store_id="", token="", catalogue=Catalogue(), time_zone="")
        if shared not in shared_texts:
            fields = msgspec.to_builtins(shared) | {"catalogue": {}}  # Version 0.3.0 requires the table.
            del fields["store_id"], fields["token"]
            shared_texts[shared] = msgspec.toml.encode(fields)
        path = get_store_config_path(stores_directory, config.store_id)
        path.parent.mkdir(exist_ok=True)
        offers_path = path.with_name(OFFERS_FILE_NAME)
        if not _link_offers_file(offers_paths.get(offers_key := (id(config.catalogue), config.time_zone)), offers_path):
            write_file(offers_path, encode_offers_file(config.catalogue, config.time_zone))
            offers_paths[offers_key] = offers_path
            written_paths.append(offers_path)
        identity = msgspec.toml.encode({"store_id": config.store_id, "token": config.token})
        write_file(path, identity + shared_texts[shared])
        written_paths += [path, path.parent]
    sync_paths(written_paths, stores_directory)


def _link_offers_file(source: Path | None, path: Path) -> bool:
    """Stores with the same offers share one file. A file system can lack hard links, or limit their number."""
    if source is None:
        return False
    try:
        link_file(source, path)
    except OSError:
        return False
    return True
