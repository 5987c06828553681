"""Adds the source files that match the `patterns` in pyproject.toml to the wheel."""

from pathlib import Path
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class SourceSelectionHook(BuildHookInterface):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        package_directory = Path(self.root).parents[1] / "src" / "fedbandit"
        for pattern in self.config["patterns"]:
            for path in package_directory.glob(pattern):
                build_data["force_include"][str(path)] = path.relative_to(package_directory.parent).as_posix()
