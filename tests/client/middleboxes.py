"""Recalls through real middleboxes that end idle connections: `python -m tests.client.middleboxes NAME`.

`nginx` terminates TLS, buffers replies and answers 504. `haproxy` relays TCP and closes the connection. `firewall` is
Linux's connection tracking, which drops packets silently. Needs that program, `ip`, `unshare` and root. Each run has
its own network namespace, and takes 15 minutes.
"""

import argparse
import contextlib
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from msgspec.structs import replace

from fedbandit import StoreClient
from fedbandit.protocol.clock import DAY_S
from fedbandit.server.config import load_replica_config
from fedbandit.server.local_cluster import LocalCluster
from tests.client.test_held_downloads import RarePlanner
from tests.coordinator.harness import CATALOGUE
from tests.coordinator.live import create_test_deployment
from tests.coordinator.test_held_downloads import OFFER_ID, pause_offer

IDLE_TIMEOUT_S = 30
PROXY_PORT = 9443
RECALL_TIMES_S = (10, 110, 310, 510, 700, 800, 900)
PROXY_DELAY_LIMITS_S = (2,) * 7
FIREWALL_DELAY_LIMITS_S = (30,) * 7

NGINX_CONFIGURATION = """
daemon off; master_process off; pid {directory}/nginx.pid; events {{}}
http {{
    access_log off;
    server {{
        listen 127.0.0.1:{proxy_port} ssl;
        ssl_certificate {config.certificate_path}; ssl_certificate_key {config.key_path};
        location / {{
            proxy_pass https://127.0.0.1:{config.port}; proxy_ssl_protocols TLSv1.3;
            proxy_buffering on; proxy_read_timeout {timeout_s}s;
        }}
    }}
}}
"""
HAPROXY_CONFIGURATION = """
listen replica
    mode tcp
    bind 127.0.0.1:{proxy_port}
    timeout connect 5s
    timeout client {timeout_s}s
    timeout server {timeout_s}s
    server replica 127.0.0.1:{config.port}
"""
FIREWALL_RULES = "table inet filter { chain input { type filter hook input priority 0; ct state invalid drop; }; }"
PROXIES = {
    "nginx": (NGINX_CONFIGURATION, ["nginx", "-e", "stderr", "-c"]),
    "haproxy": (HAPROXY_CONFIGURATION, ["haproxy", "-f"]),
}


@contextlib.contextmanager
def run_middlebox(name, directory, config):
    """Yield the URL that the store uses."""
    if name not in PROXIES:
        subprocess.run(["nft", FIREWALL_RULES], check=True)
        for setting, value in {"loose": 0, "timeout_established": IDLE_TIMEOUT_S}.items():
            Path(f"/proc/sys/net/netfilter/nf_conntrack_tcp_{setting}").write_text(str(value))
        yield config.url
        return
    (template, command), path = PROXIES[name], directory / "proxy.conf"
    path.write_text(
        template.format(directory=directory, config=config, proxy_port=PROXY_PORT, timeout_s=IDLE_TIMEOUT_S)
    )
    with subprocess.Popen([*command, path]) as process:
        try:
            yield f"https://127.0.0.1:{PROXY_PORT}"
        finally:
            process.terminate()


def measure_recalls(name, directory):
    """Yield the delay of each recall, or resumption, of one offer."""
    catalogue = replace(CATALOGUE, campaign_start_s=time.time() - 30 * DAY_S)  # At a launch, no hold stays idle.
    deployment = create_test_deployment(directory, store_count=1, catalogue=catalogue)
    replica_config = load_replica_config(deployment.replica_config_paths[0])
    with run_middlebox(name, directory, replica_config) as url, LocalCluster(deployment.replica_config_paths):
        config = replace(deployment.store_configs["store-0"], replica_urls=(url,))
        with StoreClient(config, directory / "state", planner=RarePlanner()) as store:
            start_s = time.monotonic()
            for index, time_s in enumerate(RECALL_TIMES_S):
                time.sleep(max(0.0, start_s + time_s - time.monotonic()))
                pause_offer(deployment, is_paused := index % 2 == 0)
                changed_s = time.monotonic()
                while (OFFER_ID in [offer.offer_id for offer in store.get_ranking()]) == is_paused:
                    if time.monotonic() > changed_s + RECALL_TIMES_S[-1]:
                        raise TimeoutError(f"change {index} did not arrive: {store.get_status().last_error}")
                    time.sleep(0.05)
                delay_s = time.monotonic() - changed_s
                print(f"{name}: the change at {changed_s - start_s:.0f} s took {delay_s:.2f} s", flush=True)
                yield delay_s


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("name", choices=[*PROXIES, "firewall"])
    parser.add_argument("--inside-namespace", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if not arguments.inside_namespace:
        command = ["unshare", "--net", sys.executable, "-m", __spec__.name, arguments.name, "--inside-namespace"]
        sys.exit(subprocess.run(command).returncode)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with tempfile.TemporaryDirectory() as directory:
        delays_s = list(measure_recalls(arguments.name, Path(directory)))
    limits_s = PROXY_DELAY_LIMITS_S if arguments.name in PROXIES else FIREWALL_DELAY_LIMITS_S
    if any(delay_s > limit_s for delay_s, limit_s in zip(delays_s, limits_s, strict=True)):
        sys.exit(f"the delays exceed the limits {limits_s} s")


if __name__ == "__main__":
    main()
