"""The wheel of fedbandit-client is complete, and needs only its own dependencies."""

import ast
import importlib.metadata
import re
import subprocess
import sys
import tomllib
import zipfile
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[1]
CLIENT_PROJECT = ROOT / "distributions" / "client"


@pytest.fixture(scope="module")
def wheel_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("wheel")
    command = [sys.executable, "-m", "hatchling", "build", "--target", "wheel", "--directory", directory]
    subprocess.run(command, cwd=CLIENT_PROJECT, check=True)
    with zipfile.ZipFile(next(directory.glob("*.whl"))) as wheel:
        wheel.extractall(directory)
    return directory


def read_requirements(project_directory):
    return tomllib.loads((project_directory / "pyproject.toml").read_text())["project"]["dependencies"]


def test_wheel_has_no_server_or_simulator_code(wheel_directory):
    packages = {path.name for path in (wheel_directory / "fedbandit").iterdir() if path.is_dir()}
    assert packages <= {"cli", "client", "learning", "privacy", "protocol", "spreadsheets", "__pycache__"}


def test_requirements_are_those_of_the_full_distribution_that_the_wheel_imports(wheel_directory):
    nodes = [node for path in wheel_directory.rglob("*.py") for node in ast.walk(ast.parse(path.read_text()))]
    modules = {node.module for node in nodes if isinstance(node, ast.ImportFrom)}
    modules |= {alias.name for node in nodes if isinstance(node, ast.Import) for alias in node.names}
    modules |= {"tzdata"} if "zoneinfo" in modules else set()  # zoneinfo imports it.
    packages = {module.split(".")[0] for module in modules} - sys.stdlib_module_names - {"fedbandit"}
    distributions = importlib.metadata.packages_distributions()
    names = {distributions[package][0].replace("_", "-") for package in packages}
    expected = [each for each in read_requirements(ROOT) if re.match(r"[\w-]+", each)[0] in names]
    assert read_requirements(CLIENT_PROJECT) == expected


def test_every_module_and_command_loads_from_the_wheel(wheel_directory):
    script = """
import importlib, os, pkgutil, fedbandit
assert fedbandit.__file__.startswith(os.getcwd())
for module in pkgutil.walk_packages(fedbandit.__path__, "fedbandit."):
    if module.name != "fedbandit.__main__":
        importlib.import_module(module.name)
fedbandit.cli.main.main(["--help"])
"""
    output = subprocess.check_output([sys.executable, "-c", script], cwd=wheel_directory, text=True)
    assert re.findall(r"^  (\w+) ", output.split("Commands:")[1], re.MULTILINE) == ["agent", "audit", "coupons"]
