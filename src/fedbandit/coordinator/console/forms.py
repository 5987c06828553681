"""Parses the body of a submitted form."""

import email.parser
import email.policy
import hmac
from dataclasses import dataclass, field
from urllib.parse import parse_qsl

from fedbandit.coordinator.console.cookies import compute_csrf_token, get_cookie
from fedbandit.protocol.errors import ProtocolError
from fedbandit.protocol.limits import MAX_ENROLLED_STORE_COUNT
from fedbandit.server.http import HttpRequest

MAX_FIELD_COUNT = 100
MAX_LINE_COUNT = MAX_ENROLLED_STORE_COUNT + 10_000
"""The parser of multipart bodies takes about 2 µs per line."""
CSRF_FIELD = "csrf_token"


@dataclass(frozen=True)
class Form:
    fields: dict[str, str] = field(default_factory=dict)
    files: dict[str, tuple[str, bytes]] = field(default_factory=dict)
    """Each file's name and content."""


def parse_form(request: HttpRequest) -> Form:
    """Raises `ProtocolError`."""
    content_type, body = request.headers.get("content-type", ""), request.body or b""
    try:
        if content_type.startswith("multipart/form-data"):
            return _parse_multipart(content_type, body)
        pairs = parse_qsl(body.decode(), keep_blank_values=True, errors="strict", max_num_fields=MAX_FIELD_COUNT)
        return Form(dict(pairs))
    except (ValueError, LookupError, RecursionError) as error:
        raise ProtocolError(f"invalid form: {error}") from error


def has_csrf_token(request: HttpRequest, form: Form) -> bool:
    expected = compute_csrf_token(get_cookie(request))
    return hmac.compare_digest(form.fields.get(CSRF_FIELD, "").encode(), expected.encode())


def _parse_multipart(content_type: str, body: bytes) -> Form:
    if (line_count := max(body.count(b"\n"), body.count(b"\r"))) > MAX_LINE_COUNT:
        raise ValueError(f"it has {line_count:,} lines, and the limit is {MAX_LINE_COUNT:,}; delete the empty rows")
    parser = email.parser.BytesParser(policy=email.policy.HTTP)
    message = parser.parsebytes(b"content-type: %b\r\n\r\n%b" % (content_type.encode(), body))
    parts = message.get_payload()
    if message.defects or not isinstance(parts, list) or len(parts) > MAX_FIELD_COUNT:
        raise ValueError(f"expected a complete multipart body of at most {MAX_FIELD_COUNT} fields")
    form = Form()
    for part in parts:
        assert not isinstance(part, str)
        name, content = part.get_param("name", header="content-disposition"), part.get_payload(decode=True)
        if not (isinstance(name, str) and isinstance(content, bytes)):
            raise ValueError("a part has no name, or is itself multipart")
        if (file_name := part.get_filename()) is None:
            form.fields[name] = content.decode()
        else:
            form.files[name] = file_name, content
    return form
