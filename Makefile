PYTHON ?= python3
BIN := .venv/bin
PYTEST := $(BIN)/python -m pytest --numprocesses auto --maxprocesses 8 --dist worksteal
export PATH := $(CURDIR)/$(BIN):$(PATH)

.PHONY: install install-benchmarks demo test test-slow test-newest-python test-upgrade lint model-check lock

install: .venv/installed
	@$(BIN)/python tools/install_etcd.py

.venv/installed: requirements.lock pyproject.toml
	$(PYTHON) -m venv .venv
	$(BIN)/python -m pip install --quiet --constraint requirements.lock --editable '.[dev]'
	touch $@

install-benchmarks: install
	$(BIN)/python -m pip install --quiet --constraint requirements.lock --editable '.[benchmarks]'

demo: install
	$(BIN)/fedbandit demo

test: install
	$(PYTEST) -m 'not slow'

test-slow: install
	$(PYTEST) --maxprocesses 12 -m slow

# The client's tests on conda-forge's newest Python.
test-newest-python: .venv/newest/installed
	$(subst $(BIN),.venv/newest/bin,$(PYTEST)) -m 'not slow' tests/client tests/privacy

.venv/newest/installed: .venv/installed
	$(BIN)/python tools/install_python.py .venv/newest-python 'python >=3.14'
	.venv/newest-python/bin/python -m venv --clear .venv/newest
	.venv/newest/bin/python -m pip install --quiet --constraint requirements.lock --editable . \
		hypothesis pytest pytest-timeout pytest-xdist scipy
	touch $@

# From 0.1.0 and 0.2.0, under load. Needs their commits in this clone.
test-upgrade: install
	set -e; for commit in ce64bd3 fb9d3b9; do \
		mkdir -p .venv/release-$$commit; git archive $$commit | tar -x -C .venv/release-$$commit; \
		for mode in local distributed; do \
			$(BIN)/python -m tests.faults.upgrade .venv/release-$$commit --stores 11 --duration 10 --privacy $$mode; \
		done; \
	done

lint: install
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

# Needs spin and gcc.
model-check:
	$(PYTHON) models/check.py

# Needs uv.
lock:
	uv pip compile pyproject.toml --all-extras --universal --python-version 3.11 --no-annotate --quiet \
		--custom-compile-command 'make lock' --output-file requirements.lock
