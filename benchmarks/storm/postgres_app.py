"""The conventional design: FastAPI on uvicorn, with one idempotent PostgreSQL statement per request.

Its view is cached for a second, so it need not include the acknowledged increment, and nothing computes estimates.
"""

import asyncio
import contextlib
import socket

import asyncpg
import uvicorn
from fastapi import FastAPI, Request, Response

from benchmarks.storm.replies import encode_grant, encode_upload_reply
from fedbandit.protocol import messages
from fedbandit.protocol.codec import CONTENT_TYPE, decode_message, encode_message
from fedbandit.protocol.increment import Increment, compute_digest
from fedbandit.protocol.refusals import Refusal, RefusalCode
from fedbandit.server.http import hash_token
from fedbandit.server.https import Listener

POOL_SIZE = 8
BACKLOG = 4_096

# A repeated request writes its row again, so that its reply also waits for a standby.
_RESERVE = """
UPDATE store SET
    budget_left = budget_left - CASE WHEN granted_sequence < $3 THEN $5::bigint ELSE 0 END,
    next_grant = CASE WHEN granted_sequence < $3 THEN now() + interval '10 minutes' ELSE next_grant END,
    granted_sequence = $3, granted_digest = $4, granted_cost = $5
WHERE store_id = $1 AND token_hash = $2 AND (
    granted_sequence = $3 AND granted_digest = $4 AND granted_cost = $5
    OR granted_sequence < $3 AND budget_left >= $5 AND next_grant <= now()
)
RETURNING budget_left
"""
_UPLOAD = """
INSERT INTO increment (store_id, sequence, sealed_bytes)
SELECT store_id, granted_sequence, $6 FROM store
WHERE store_id = $1 AND token_hash = $2 AND granted_sequence = $3 AND granted_digest = $4 AND granted_cost = $5
ON CONFLICT (store_id, sequence) DO UPDATE SET position = increment.position
RETURNING position
"""
_REFUSAL = encode_message(Refusal(RefusalCode.CONFLICT, "the token, the budget or the grant does not allow this"))


async def _skip_reset(connection: asyncpg.Connection) -> None:
    """asyncpg's default reset costs a round trip per request, and no request changes session state."""


def _hash_request_token(request: Request) -> bytes:
    return hash_token(request.headers["authorization"].removeprefix("Bearer "))


def create_app(database_url: str) -> FastAPI:
    pool = estimates = None

    async def refresh_view() -> None:
        nonlocal estimates
        estimates = await pool.fetchval("SELECT estimates FROM current_view")

    async def refresh_view_periodically() -> None:
        while True:
            await asyncio.sleep(1)
            await refresh_view()

    @contextlib.asynccontextmanager
    async def manage_pool(app: FastAPI):
        nonlocal pool
        async with asyncpg.create_pool(database_url, min_size=POOL_SIZE, max_size=POOL_SIZE, reset=_skip_reset) as pool:
            await refresh_view()
            task = asyncio.create_task(refresh_view_periodically())
            yield
            task.cancel()

    app = FastAPI(lifespan=manage_pool, openapi_url=None)

    @app.post(messages.RESERVE_PATH)
    async def reserve_sequence(request: Request) -> Response:
        body = decode_message(await request.body(), messages.ReserveRequest)
        arguments = (body.store_id, _hash_request_token(request), body.sequence, body.digest, body.cost)
        if await pool.fetchval(_RESERVE, *arguments) is None:
            return Response(_REFUSAL, 409, media_type=CONTENT_TYPE)
        return Response(encode_grant(body.sequence, body.digest), media_type=CONTENT_TYPE)

    @app.post(messages.UPLOAD_PATH)
    async def upload_increment(request: Request) -> Response:
        body = decode_message(await request.body(), messages.UploadRequest)
        increment, digest = decode_message(body.sealed_bytes, Increment), compute_digest(body.sealed_bytes)
        arguments = (body.store_id, _hash_request_token(request), increment.sequence, digest, increment.cost)
        position = await pool.fetchval(_UPLOAD, *arguments, body.sealed_bytes)
        if position is None:
            return Response(_REFUSAL, 409, media_type=CONTENT_TYPE)
        return Response(encode_upload_reply(increment.sequence, digest, position, estimates), media_type=CONTENT_TYPE)

    return app


def run_worker(listener: Listener, database_url: str) -> None:
    config = uvicorn.Config(
        create_app(database_url),
        loop="uvloop",
        http="httptools",
        ws="none",
        backlog=BACKLOG,
        access_log=False,
        log_level="error",
        proxy_headers=False,
        server_header=False,
        date_header=False,
        ssl_certfile=listener.certificate_path,
        ssl_keyfile=listener.key_path,
    )
    config.load()
    config.ssl.num_tickets = 0  # No store resumes a session.
    listening_socket = socket.create_server((listener.address, listener.port), backlog=BACKLOG, reuse_port=True)
    uvicorn.Server(config).run([listening_socket])
