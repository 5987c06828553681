PYTHON ?= python3
BIN := .venv/bin
PYTEST := $(BIN)/python -m pytest --numprocesses auto --maxprocesses 8 --dist worksteal
export PATH := $(CURDIR)/$(BIN):$(PATH)

.PHONY: install install-benchmarks demo test test-slow test-newest-python test-lowest-versions test-upgrade lint model-check lock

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
		eventlet gevent hypothesis openapi-python-client openapi-spec-validator pytest pytest-timeout pytest-xdist scipy
	touch $@

# The commands and replicas on the lowest version of each dependency that pyproject.toml allows.
test-lowest-versions: .venv/lowest/installed
	$(subst $(BIN),.venv/lowest/bin,$(PYTEST)) -m 'not slow' tests/test_restricted_host.py tests/admin/test_commands.py

.venv/lowest/installed: .venv/installed
	$(PYTHON) -m venv --clear .venv/lowest
	sed -nE '/^dependencies/,/^]/s/^ *"([^>]+)>=([^,"]+).*/\1==\2/p' pyproject.toml > .venv/lowest/constraints.txt
	.venv/lowest/bin/python -m pip install --quiet --constraint .venv/lowest/constraints.txt --editable . \
		hypothesis pytest pytest-timeout pytest-xdist
	touch $@

# From 0.3.0 and from 0.4.0, under load. Needs their commits in this clone.
test-upgrade: install
	mkdir -p .venv/release .venv/release-0.4.0
	git archive ca9d3096 | tar -x -C .venv/release-0.4.0
	$(BIN)/python -m tests.faults.rolling_upgrade .venv/release-0.4.0
	git archive da033c8 | tar -x -C .venv/release
	$(BIN)/python -m tests.faults.upgrade .venv/release --stores 11 --duration 10 --privacy local
	$(BIN)/python -m tests.faults.upgrade .venv/release --stores 11 --duration 10 --privacy distributed

lint: install
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

# Needs spin and gcc.
model-check:
	nice $(PYTHON) models/check.py

# Needs uv.
lock:
	uv pip compile pyproject.toml --all-extras --universal --python-version 3.11 --no-annotate --quiet \
		--custom-compile-command 'make lock' --output-file requirements.lock
