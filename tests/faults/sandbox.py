"""Private user, network, mount and PID namespaces for a run. They need no root where user namespaces are enabled.

Inside them each replica has its own network stack behind a router, and its own size-limited file system. The kernel
removes all of it, and every process, when the run ends.
"""

import contextlib
import itertools
import os
import shutil
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

_MARKER_VARIABLE = "FEDBANDIT_FAULTS_SANDBOX"
_UNSHARE = ("unshare", "--map-root-user", "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child")
_SET_UP_SCRIPT = "mount -t tmpfs tmpfs /run && ip link set lo up && echo 1 > /proc/sys/net/ipv4/ip_forward"
_PROBE_SCRIPT = "ip netns add probe && ip link add type veth && ip rule add ipproto tcp dport 1 blackhole"
_LISTENING_PORTS = "1-32767"
_COORDINATOR_SUBNETS = "10.213.0.0/21"
_QUEUE_BYTES_PER_KBIT_S = 250
"""A queue of 2 s."""


def is_in_sandbox() -> bool:
    return _MARKER_VARIABLE in os.environ


def enter_sandbox() -> None:
    """Execute this program again inside the namespaces. Return if it is inside them, or if they are unavailable."""
    if is_in_sandbox() or not shutil.which("unshare"):
        return
    environment = {**os.environ, _MARKER_VARIABLE: "1", "PATH": f"{os.environ['PATH']}:/usr/sbin:/sbin"}
    probe = [*_UNSHARE, "sh", "-c", f"{_SET_UP_SCRIPT} && {_PROBE_SCRIPT}"]
    if subprocess.run(probe, env=environment, capture_output=True).returncode == 0:
        # The shell stays as PID 1, where it reaps orphans.
        command = ["sh", "-c", f'{_SET_UP_SCRIPT} && "$@"; exit $?', "sh", sys.executable, *sys.orig_argv[1:]]
        os.execvpe("unshare", [*_UNSHARE, *command], environment)


def run_command(*arguments) -> None:
    subprocess.run([str(argument) for argument in arguments], check=True)


def mount_disk(directory: Path, size_bytes: int) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    run_command("mount", "-t", "tmpfs", "-o", f"size={size_bytes}", "tmpfs", directory)


class Network:
    """A router in the sandbox's namespace, where the stores run, with one subnet and namespace per replica."""

    _priorities = itertools.cycle(range(1, 30_000))

    def __init__(self, cluster_index: int, replica_count: int) -> None:
        self._subnets = [10 * cluster_index + index for index in range(replica_count)]
        self.hosts = [f"10.213.{subnet}.2" for subnet in self._subnets]
        for index, host in enumerate(self.hosts):
            name = self._get_namespace(index)
            for command in (
                f"netns add {name}",
                f"link add {name} up type veth peer name eth0 netns {name}",
                f"address add {self._get_gateway(index)}/24 dev {name}",
                f"-n {name} address add {host}/24 dev eth0",
                f"-n {name} link set eth0 up",
                f"-n {name} link set lo up",
                f"-n {name} route add default via {self._get_gateway(index)}",
            ):
                run_command("ip", *command.split())

    def get_command_prefix(self, index: int) -> list[str]:
        return ["nsenter", f"--net=/run/netns/{self._get_namespace(index)}"]

    def drop_packets(self, source: int, destination: int) -> contextlib.AbstractContextManager:
        return self._add_rule("", f"from {self.hosts[source]} to {self.hosts[destination]}")

    @contextlib.contextmanager
    def drop_packets_between(self, first_host: str, second_host: str) -> Iterator[None]:
        """The hosts may be of any network."""
        with (
            self._add_rule("", f"from {first_host} to {second_host}"),
            self._add_rule("", f"from {second_host} to {first_host}"),
        ):
            yield

    @contextlib.contextmanager
    def drop_packets_of(self, index: int) -> Iterator[None]:
        """Drop all that the host sends. Its own namespace does that, so that no sender gets an error."""
        with self._add_rule(f"-n {self._get_namespace(index)}", "to all"):
            yield

    def drop_connections(self, source: int, destination: int) -> contextlib.AbstractContextManager:
        """Block the connections that `source` opens to `destination`, and leave those in the other direction."""
        hosts = f"from {self.hosts[source]} to {self.hosts[destination]}"
        return self._add_rule("", f"{hosts} ipproto tcp dport {_LISTENING_PORTS}")

    def drop_packets_to_clients(self, source: int) -> contextlib.AbstractContextManager:
        """The coordinator's clients are the stores, and the aggregator's are the coordinator's replicas."""
        clients = _COORDINATOR_SUBNETS if self._subnets[0] else self._get_gateway(source)
        return self._add_rule(f"-n {self._get_namespace(source)}", f"to {clients}")

    @contextlib.contextmanager
    def limit_rate_to_stores(self, source: int, rate_kbit_s: int) -> Iterator[None]:
        """All connections of `source` to the stores and the operator share the rate. Its peers keep theirs."""
        prefix = ("tc", "-n", self._get_namespace(source))
        for command in (
            "qdisc add dev eth0 root handle 1: htb",
            f"class add dev eth0 parent 1: classid 1:1 htb rate {rate_kbit_s}kbit quantum 1500",
            f"qdisc add dev eth0 parent 1:1 bfifo limit {rate_kbit_s * _QUEUE_BYTES_PER_KBIT_S}",
            f"filter add dev eth0 parent 1: protocol ip u32 match ip dst {self._get_gateway(source)} flowid 1:1",
        ):
            run_command(*prefix, *command.split())
        yield
        run_command(*prefix, "qdisc", "delete", "dev", "eth0", "root")

    @contextlib.contextmanager
    def _add_rule(self, options: str, selector: str) -> Iterator[None]:
        priority = next(self._priorities)
        run_command("ip", *f"{options} rule add priority {priority} {selector} blackhole".split())
        yield
        run_command("ip", *f"{options} rule delete priority {priority}".split())

    def _get_namespace(self, index: int) -> str:
        return f"replica{self._subnets[index]}"

    def _get_gateway(self, index: int) -> str:
        return f"10.213.{self._subnets[index]}.1"
