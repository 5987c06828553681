"""JSON Schemas of message types, for OpenAPI descriptions."""

import re
from collections.abc import Mapping
from typing import Any

import msgspec

_ESCAPE = re.compile(r"\\.")
_ECMA_ANCHORS = {r"\A": "^", r"\Z": "$"}


def describe_content(body_types: Mapping[str, Any], schemas: dict[str, Any]) -> dict[str, Any]:
    """Return a content object, and add the types that it refers to to `schemas`."""
    references, components = msgspec.json.schema_components(
        body_types.values(), ref_template="#/components/schemas/{name}"
    )
    schemas.update(components)
    return {content_type: {"schema": item} for content_type, item in zip(body_types, references, strict=True)}


def convert_patterns(node: object) -> None:
    """Replace Python's anchors in every `pattern`, because JSON Schema uses the syntax of ECMA-262."""
    if isinstance(node, dict):
        if isinstance(node.get("pattern"), str):
            node["pattern"] = _ESCAPE.sub(lambda match: _ECMA_ANCHORS.get(match[0], match[0]), node["pattern"])
        node = list(node.values())
    for child in node if isinstance(node, list) else ():
        convert_patterns(child)
