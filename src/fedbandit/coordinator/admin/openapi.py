"""Generates the OpenAPI description from the types that the replica encodes and decodes."""

import importlib.metadata
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import msgspec

from fedbandit.protocol import messages
from fedbandit.protocol.codec import CONTENT_TYPE
from fedbandit.protocol.json_schemas import convert_patterns, describe_content
from fedbandit.protocol.refusals import Refusal
from fedbandit.server.http import ErrorBody
from fedbandit.server.routes import HEALTH_PATH, READY_PATH

_TOKEN_DESCRIPTIONS = {
    "storeToken": "The `token` in the store's store.toml.",
    "adminToken": "The `token` in admin.toml, or that of a user with the role that the operation's description names. "
    "A GET also accepts it as the password of HTTP Basic authentication.",
    "viewerToken": "The output of `fedbandit token viewer`, the admin token or a user's, also as a Basic password.",
    "metricsToken": "The output of `fedbandit token metrics`.",
}
_DESCRIPTION = (
    "Any replica takes any request. Bodies under /v3 are MessagePack arrays with fields by position; "
    "a field described as base64 is raw binary there."
)


@dataclass(frozen=True)
class Operation:
    method: str
    path: str
    summary: str
    replies: Mapping[str, Any]
    """The body's type for each content type."""
    request: tuple[str, Any] | None = None
    query: type[msgspec.Struct] | None = None
    token: str | None = "adminToken"
    description: str = ""


STORE_OPERATIONS = [
    Operation("POST", path, summary, {CONTENT_TYPE: reply}, (CONTENT_TYPE, request), token="storeToken")
    for path, summary, request, reply in [
        (messages.VIEW_PATH, "Download a view", messages.ViewRequest, messages.ViewReply),
        (messages.RESERVE_PATH, "Reserve a sequence number and its cost", messages.ReserveRequest, messages.Grant),
        (messages.UPLOAD_PATH, "Upload a reserved increment", messages.UploadRequest, messages.UploadReply),
        (messages.RESEND_PATH, "Send increments again in a new epoch", messages.ResendRequest, messages.ResendReply),
    ]
]
PROBE_OPERATIONS = [
    Operation("GET", HEALTH_PATH, "Check that the process runs", {"text/plain": str}, token=None),
    Operation("GET", READY_PATH, "Check that the replica has a quorum; 503 if not", {"text/plain": str}, token=None),
]


def build_document(operations: Sequence[Operation]) -> dict[str, Any]:
    schemas: dict[str, Any] = {}
    paths: dict[str, dict[str, Any]] = {}
    for operation in operations:
        paths.setdefault(operation.path, {})[operation.method.lower()] = _describe_operation(operation, schemas)
    security_schemes = {
        name: {"type": "http", "scheme": "bearer", "description": description}
        for name, description in _TOKEN_DESCRIPTIONS.items()
    }
    version = importlib.metadata.version("fedbandit")
    document = {
        "openapi": "3.1.0",
        "info": {"title": "fedbandit coordinator", "version": version, "description": _DESCRIPTION},
        "paths": paths,
        "components": {"schemas": schemas, "securitySchemes": security_schemes},
    }
    convert_patterns(document)
    return document


def _describe_operation(operation: Operation, schemas: dict[str, Any]) -> dict[str, Any]:
    refusals: dict[str, Any] = {"application/json": ErrorBody}
    if CONTENT_TYPE in operation.replies:
        refusals = {CONTENT_TYPE: Refusal}
    elif operation.token == "viewerToken":
        refusals = dict(operation.replies)
    description: dict[str, Any] = {
        "summary": operation.summary,
        "security": [{operation.token: []}] if operation.token else [],
        "responses": {
            "200": {"description": "Success", "content": describe_content(operation.replies, schemas)},
            "default": {
                "description": "A refusal. After 429 or 503, the same request can succeed later.",
                "content": describe_content(refusals, schemas),
            },
        },
    }
    if operation.description:
        description["description"] = operation.description
    if operation.request:
        content = describe_content(dict([operation.request]), schemas)
        description["requestBody"] = {"required": True, "content": content}
    if operation.query:
        properties = msgspec.json.schema(operation.query)["$defs"][operation.query.__name__]["properties"]
        description["parameters"] = [{"name": name, "in": "query", "schema": item} for name, item in properties.items()]
    return description
