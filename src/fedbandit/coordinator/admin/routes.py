"""The table of operator routes."""

from fedbandit.coordinator.service import Coordinator
from fedbandit.server.routes import Routes

ROUTES: Routes[Coordinator] = {}
