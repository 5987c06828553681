"""A store that has lost its state directory knows whom it has charged only from the copy beside store.toml."""

import pytest

from fedbandit.protocol.clock import DAY_S
from fedbandit.protocol.store_config import PrivacyConfig
from tests.client.harness import Coordinator, ManualClock, create_config
from tests.client.test_customer_filter import list_sums, open_store, upload_round


@pytest.mark.parametrize(("renew_every_days", "expected_sums"), [(None, []), (2, [1])])
def test_store_without_its_state_directory_shares_again_only_after_a_renewal(tmp_path, renew_every_days, expected_sums):
    coordinator = Coordinator(ManualClock(), renewal_ms=renew_every_days and round(renew_every_days * DAY_S * 1000))
    config = create_config(privacy=PrivacyConfig(epsilon=1.0, renew_every_days=renew_every_days))
    upload_round(open_store(tmp_path / "lost", coordinator, config=config))
    store = open_store(tmp_path / "new", coordinator, config=config)
    upload_round(store)
    assert list_sums(store) == [] and store.status.is_budget_exhausted
    store.skip_time(2 * DAY_S)
    store.run_for(120)
    upload_round(store)
    assert list_sums(store) == expected_sums


@pytest.mark.parametrize(("ca_certificate", "expected_sums"), [("", [0]), ("another chain's", [])])
def test_copy_beside_the_configuration_lets_uncharged_customers_share(tmp_path, ca_certificate, expected_sums):
    coordinator, config_path = Coordinator(ManualClock()), tmp_path / "store.toml"
    upload_round(open_store(tmp_path / "lost", coordinator, config_path=config_path))
    config = create_config(ca_certificate=ca_certificate)
    store = open_store(tmp_path / "new", coordinator, config=config, config_path=config_path)
    upload_round(store)
    assert list_sums(store) == expected_sums
