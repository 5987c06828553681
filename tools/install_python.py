"""Install conda-forge's newest Python that matches a requirement, without root: install_python.py PREFIX REQUIREMENT"""

import sys
from pathlib import Path

from conda_forge import exit_process, install_packages

if __name__ == "__main__":
    # The dependencies have no wheels for the free-threaded build.
    install_packages(Path(sys.argv[1]).absolute(), [sys.argv[2], "python-gil"])
    exit_process(0)
