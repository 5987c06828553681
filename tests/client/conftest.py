import pytest

from tests.client.harness import Coordinator, ManualClock, Store


@pytest.fixture
def coordinator():
    return Coordinator(ManualClock())


@pytest.fixture
def store(coordinator, tmp_path):
    store = Store(coordinator, tmp_path / "state")
    yield store
    store.client.close()
