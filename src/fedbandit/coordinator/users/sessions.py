"""The sessions of the pages. They are replicated, so every replica accepts one until any replica ends it.

Invariant: the state holds only the hash of a session's cookie, so no backup or copy of the state can forge a session.
"""

from fedbandit.coordinator.state.commands import EndSession, StartSession
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.coordinator.users.access import Principal, find_principal
from fedbandit.coordinator.users.records import Session

SESSION_LIFETIME_MS = 12 * 3_600_000
MAX_SESSIONS_PER_TOKEN = 100
"""Many people can share the viewer token. Beyond either limit, the oldest session ends."""
MAX_SESSION_COUNT = 10_000


def find_session_principal(state: CoordinatorState, cookie_hash: bytes) -> Principal | None:
    session = state.sessions.get(cookie_hash)
    return find_principal(state, session.token_hash) if session and _is_current(state, session) else None


def apply_session_command(state: CoordinatorState, command: StartSession | EndSession) -> None:
    if isinstance(command, EndSession):
        state.sessions.pop(command.cookie_hash, None)
        return
    state.sessions.pop(command.previous_cookie_hash, None)
    state.sessions[command.cookie_hash] = Session(command.token_hash, state.time_ms)
    own_keys = [key for key, each in state.sessions.items() if each.token_hash == command.token_hash]
    for key in own_keys[:-MAX_SESSIONS_PER_TOKEN]:
        del state.sessions[key]
    current = [(key, each) for key, each in state.sessions.items() if _is_current(state, each)]
    state.sessions = dict(current[-MAX_SESSION_COUNT:])


def _is_current(state: CoordinatorState, session: Session) -> bool:
    """The operator can step logged time back."""
    return abs(state.time_ms - session.start_ms) < SESSION_LIFETIME_MS
