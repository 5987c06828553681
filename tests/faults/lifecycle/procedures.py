"""Runs the shell blocks of docs/operations.md in bash, against hosts on this machine.

`fedbandit`, `rsync` and `ssh` are shell functions that pass their arguments to the harness, so no command reaches a
network. The harness replaces only the example hosts and ports. Each host has its own directory.
"""

import logging
import re
import shlex
import shutil
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

import msgspec
from click.testing import CliRunner

from fedbandit.admin.deployment import ADMIN_FILE_NAME
from fedbandit.cli.main import main
from tests.admin.next_build import NextBuild
from tests.faults import events
from tests.faults.cluster import REPOSITORY_DIRECTORY, Cluster, Server
from tests.faults.fault import System
from tests.faults.schedule import RECOVERY_TIMEOUT_S

logger = logging.getLogger(__name__)

OPERATIONS_PATH = REPOSITORY_DIRECTORY / "docs" / "operations.md"
STOP_TIMEOUT_S = 30.0
"""`TimeoutStopSec` of the systemd units."""
GATEWAY_WORKER_COUNT = 2
NEXT_RELEASE = "next"
_PROLOGUE = r"""
set -eu
call() { printf '%q ' "$@"; echo; read -r; }
fedbandit() { call fedbandit "$@"; }
rsync() { call rsync "$@"; }
ssh() { call ssh "$@"; }
"""


class ProcedureError(Exception):
    """A documented command failed."""


def read_blocks(heading: str) -> list[str]:
    section = OPERATIONS_PATH.read_text().split(f"\n## {heading}\n")[1].split("\n## ")[0]
    return re.findall(r"```sh\n(.*?)```", section, re.DOTALL)


def _limit_worker_count(config_path: Path) -> None:
    """A gateway would otherwise start one worker for each CPU of this machine."""
    config = {"worker_count": GATEWAY_WORKER_COUNT} | msgspec.toml.decode(config_path.read_bytes())
    config_path.write_bytes(msgspec.toml.encode(config))


@dataclass
class Host:
    name: str
    """As in the docs."""
    address: str
    port: int
    config_path: Path
    cluster: Cluster
    server: Server | None = None


class Operator:
    def __init__(self, system: System, hosts: list[Host], link_port: int, next_build: NextBuild) -> None:
        self.hosts = {host.name: host for host in hosts}
        self.is_upgraded = False
        """Whether the operator's own machine has the next release."""
        self.repeats_commands = False
        """During faults, a command may give up, and is then repeated."""
        self._system, self._link_port, self._next_build = system, link_port, next_build

    def run_block(self, block: str, **variables: str) -> None:
        """`copy` is defined as in the section on restarts."""
        copy_function = read_blocks("Restart the replicas")[0].splitlines()[0]
        assignments = [f"{name}={shlex.quote(value)}" for name, value in variables.items()]
        script = "\n".join([_PROLOGUE, copy_function, *assignments, block])
        streams = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True, "bufsize": 1}
        with subprocess.Popen(["bash", "-c", script], cwd=self._system.deployment_directory, **streams) as shell:
            try:
                for line in shell.stdout:
                    program, *arguments = shlex.split(line)
                    logger.info("$ %s", shlex.join([program, *arguments]))
                    {"fedbandit": self.run_command, "rsync": self._copy_files, "ssh": self._run_remotely}[program](
                        *arguments
                    )
                    shell.stdin.write("\n")
            except BaseException:
                shell.kill()
                raise
        if shell.returncode:
            raise ProcedureError(f"bash exited with code {shell.returncode} in:\n{block}")

    def run_command(self, *arguments: str) -> str:
        """Return the output of `fedbandit`, or raise `ProcedureError`."""
        arguments, deadline_s = self._localize_arguments(arguments), time.monotonic() + RECOVERY_TIMEOUT_S
        while True:
            exit_code, output = self.try_command(*arguments)
            if exit_code == 0:
                return output
            if not self.repeats_commands or time.monotonic() > deadline_s:
                raise ProcedureError(f"`fedbandit {shlex.join(arguments)}` exited with code {exit_code}: {output}")
            logger.info("repeating the command after: %s", output.strip())
            time.sleep(1)

    def try_command(self, *arguments: str) -> tuple[int, str]:
        config_path = self._system.deployment_directory / ADMIN_FILE_NAME
        if self.is_upgraded:
            command = self._next_build.get_command(*arguments, "--config", config_path)
            process = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
            return process.returncode, process.stdout
        result = CliRunner().invoke(main, [*arguments, "--config", str(config_path)], catch_exceptions=False)
        return result.exit_code, result.output

    def _localize_arguments(self, arguments: tuple[str, ...]) -> list[str]:
        named_hosts = [self.hosts[each] for each in arguments if each in self.hosts]
        replacements = {host.name: host.address for host in named_hosts}
        for host in self.hosts.values():
            if host.server is not None:
                replacements[f"https://{host.name}:8440"] = host.server.config.url
        options = ["--port", str(named_hosts[0].port)] if named_hosts else []
        if arguments[:2] == ("gateways", "add"):
            options += ["--link-port", str(self._link_port)]
        return [replacements.get(each, each) for each in arguments] + options

    def _copy_files(self, *arguments: str) -> None:
        *options, source, destination = arguments
        host = self.hosts[destination.removeprefix("root@").partition(":")[0]]
        excluded = [options[index + 1] for index, option in enumerate(options) if option == "--exclude"]

        def replace_file(source_path, destination_path):  # Like rsync, so that a running server reads no half file.
            Path(shutil.copy2(source_path, f"{destination_path}.new")).replace(destination_path)

        shutil.copytree(
            self._system.deployment_directory / source,
            host.config_path.parent,
            ignore=shutil.ignore_patterns(*excluded),
            copy_function=replace_file,
            dirs_exist_ok=True,
        )
        if host.server is not None:
            host.server.config = host.server.load_config(host.config_path)

    def _run_remotely(self, destination: str, *words: str) -> None:
        host = self.hosts[destination.removeprefix("root@")]
        unit = "fedbandit" if host.cluster is self._system.cluster else "fedbandit-gateway"
        for command in " ".join(words).split(" && "):
            match command.split():
                case ["/opt/fedbandit/bin/pip", "install", release]:
                    host.server.environment = self._next_build.environment if release == NEXT_RELEASE else {}
                case ["systemctl", "enable", "--now", name] if name == unit:
                    _limit_worker_count(host.config_path)
                    host.server = host.cluster.add_server(host.config_path)
                    self._system.probes.add_url(host.server.config.url)
                case ["systemctl", "restart", name] if name == unit:
                    self._terminate_server(host.server)
                case ["systemctl", "disable", "--now", name] if name == unit:
                    host.cluster.replicas = [each for each in host.cluster.replicas if each is not host.server]
                    self._system.probes.remove_url(host.server.config.url)
                    self._terminate_server(host.server)
                case _:
                    raise ProcedureError(f"{host.name} does not know the command {command!r}")

    def _terminate_server(self, server: Server) -> None:
        exit_code = server.terminate(STOP_TIMEOUT_S)
        if exit_code != 0 and not self.repeats_commands:
            description = f"expected {server} to exit with code 0 within {STOP_TIMEOUT_S} s of SIGTERM, got {exit_code}"
            self._system.writer.write(events.ProgressMissed(time.time(), description))
