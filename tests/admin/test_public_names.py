"""Stores reach the replicas through a load balancer that has its own address."""

from fedbandit.cli.replica_options import MAX_PUBLIC_NAME_COUNT
from fedbandit.protocol.codec import load_toml
from fedbandit.protocol.store_config import StoreConfig
from fedbandit.replication.certificates import read_bundle
from tests.admin.harness import Chain, run_chain, upload_increments, wait_for_sync
from tests.admin.load_balancer import PUBLIC_HOST, LoadBalancer


def read_urls(chain, store_id):
    return load_toml(chain.get_store_path(store_id), StoreConfig).replica_urls


def test_store_connects_through_a_public_name_and_keeps_its_url(tmp_path):
    with run_chain(tmp_path) as chain, LoadBalancer(chain.cluster.configs) as load_balancer:
        url = load_balancer.url
        assert "set-public-names" in chain.run_command("stores", "write-configs", "--url", url, exit_code=1)
        chain.run_command("certificates", "set-public-names", PUBLIC_HOST)
        chain.run_command("stores", "write-configs", "--url", f"https://{PUBLIC_HOST}:99999", exit_code=1)
        chain.run_command("stores", "write-configs", "001", "--url", url)
        with chain.open_store("001") as store:
            wait_for_sync(store, lambda status: "CERTIFICATE_VERIFY_FAILED" in (status.last_error or ""))

        chain.run_command("certificates", "renew")
        chain.restart_replicas([0])
        chain.run_command("stores", "write-configs")
        chain.run_command("stores", "rotate-token", "001")
        assert (read_urls(chain, "001"), read_urls(chain, "002")) == ((url,), chain.admin.config.replica_urls)
        with chain.open_store("001") as store:
            upload_increments(store)

        assert f"through {PUBLIC_HOST}" in chain.run_command("certificates", "set-public-names")
        path = chain.get_store_path("002")
        path.write_text(path.read_text().replace("127.0.0.1", "[abc]"))
        chain.run_command("stores", "write-configs")
        assert read_urls(chain, "001") == read_urls(chain, "002") == chain.admin.config.replica_urls


def test_replica_serves_with_the_most_public_names_and_more_are_refused(tmp_path):
    names = [f"{index:061}" + f".{'a' * 63}" * 3 for index in range(MAX_PUBLIC_NAME_COUNT + 1)]
    with run_chain(tmp_path / "chain") as chain:
        assert "the limit is" in chain.run_command("certificates", "set-public-names", *names, exit_code=1)
        options = (f"--public-name={name}" for name in names)
        assert "the limit is" in chain.run_command("init", tmp_path / "other", *options, exit_code=1)
        chain.run_command("certificates", "set-public-names", *names[1:])
        chain.restart_replicas([0])
        with chain.open_store("001") as store:
            upload_increments(store)


def test_every_replica_gets_the_public_names_of_init_but_no_peer_certificate_does(tmp_path):
    chain, directory = Chain(tmp_path / "other", 1), tmp_path / "chain"
    chain.run_command("init", directory, "--public-name", "LB.example.com")
    chain.run_command("replicas", "add", "--host", "127.0.0.1", "--host", "127.0.0.1", "--config", directory)
    for file_name, expected in [("server.crt", True), ("peer.crt", False)]:
        certificates = [read_bundle(path)[0].tbs_certificate_bytes for path in directory.glob(f"*/{file_name}")]
        assert [b"lb.example.com" in each for each in certificates] == [expected] * 5
