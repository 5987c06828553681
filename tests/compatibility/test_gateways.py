"""A deployment whose files release 0.3.0 wrote can add a gateway."""

import pytest

from fedbandit.protocol.store_config import read_store_config
from fedbandit.server.deployment import find_free_ports
from fedbandit.server.gateway.config import find_gateway_configs
from fedbandit.server.local_cluster import LocalGateways
from tests.compatibility.test_release import count_increments, deliver_increments


@pytest.mark.parametrize("release_version", ["0.3.0"])
@pytest.mark.parametrize("released_files", ["sqlite"], indirect=True)
def test_pending_masked_increments_are_merged_through_a_new_gateway(released_chain):
    chain, port = released_chain, find_free_ports(2)
    with chain.cluster:
        chain.run_command("gateways", "add", "west", "--host", "127.0.0.1", "--port", port, "--link-port", port + 1)
        with LocalGateways(find_gateway_configs(chain.directory)) as gateways:
            for path in map(chain.get_store_path, ("001", "002")):
                (replica_url,) = read_store_config(path).replica_urls
                path.write_text(path.read_text().replace(replica_url, gateways.configs[0].url))
            deliver_increments(chain)
        assert count_increments(chain) == chain.expected["final"]["status"]["merged_count"] + 2
