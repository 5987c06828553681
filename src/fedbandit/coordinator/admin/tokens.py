"""Read-only tokens. Each changes with the admin token, and reveals neither it nor the other."""

import hmac
from typing import Literal


def derive_token(admin_token_hash: bytes, role: Literal["metrics", "viewer"]) -> str:
    return hmac.new(admin_token_hash, f"fedbandit {role} token".encode(), "sha256").hexdigest()
