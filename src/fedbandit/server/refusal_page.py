"""The page with which a worker refuses a browser's request, without the core and its templates."""

import html

from msgspec.structs import replace

from fedbandit.protocol.refusals import Refusal
from fedbandit.server.http import Response, build_operator_response, encode_json_refusal

_PAGE = """<!DOCTYPE html>
<html lang="en">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta name="color-scheme" content="light dark">
<title>fedbandit</title>
<main id="error" role="alert" style="font: 14px/1.45 system-ui, sans-serif; max-width: 1180px; margin: 0 auto">
<h1>fedbandit</h1>
<p>This request was not taken: {message}.</p>
<p>{advice}</p>
</main>
"""
_RETRY_ADVICE = (
    "Reload this page in a moment. That submits your form again, if you sent one. An earlier submission of it may "
    "still apply, and the change applies once."
)


def encode_route_refusal(refusal: Refusal, accept_header: str) -> Response:
    """Return a page for a browser's navigation, and JSON for any other request."""
    if "text/html" not in accept_header:
        return encode_json_refusal(refusal)
    advice = _RETRY_ADVICE if refusal.code.is_retryable else "Go back, and correct the form."
    page = _PAGE.format(message=html.escape(refusal.message), advice=advice)
    return replace(build_operator_response(page.encode(), "text/html; charset=utf-8"), status=refusal.code.http_status)
