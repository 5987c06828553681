"""The session's cookie. It is random, and the state says whether it names a session.

A form's CSRF token is a hash of it, which another site can neither read nor compute. Signing in or out replaces it.
"""

import re

from fedbandit.server.http import HttpRequest, hash_token

COOKIE_NAME = "__Host-fedbandit"
"""A browser accepts the prefix only from this very host, over HTTPS."""
MAX_AGE_S = 365 * 86_400
"""The cookie outlives its session, because it also selects the sign-in page over HTTP Basic authentication."""

_COOKIE = re.compile(rf"(?:\A|[;,]) *{COOKIE_NAME}=([0-9a-f]{{48}})(?:[;,]|\Z)")
_TIME_ZONE_COOKIE = re.compile(rf"(?:\A|[;,]) *{COOKIE_NAME}-time-zone=([^;,]*)")
"""forms.js sets it. It affects only how dates are shown."""


def get_cookie(request: HttpRequest) -> str:
    """Return an empty string if the request has none."""
    match = _COOKIE.search(request.headers.get("cookie", ""))
    return match[1] if match else ""


def get_time_zone_cookie(request: HttpRequest) -> str:
    match = _TIME_ZONE_COOKIE.search(request.headers.get("cookie", ""))
    return match[1] if match else ""


def hash_cookie(request: HttpRequest) -> bytes:
    return hash_token(get_cookie(request))


def compute_csrf_token(cookie: str) -> str:
    return hash_token(f"csrf {cookie}").hex()


def build_cookie_header(cookie: str) -> tuple[str, str]:
    return "set-cookie", f"{COOKIE_NAME}={cookie}; Path=/; Max-Age={MAX_AGE_S}; Secure; HttpOnly; SameSite=Lax"
