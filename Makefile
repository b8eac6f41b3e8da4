PYTHON ?= python3
BIN := .venv/bin
PIP_INSTALL := $(BIN)/python -m pip install --quiet --disable-pip-version-check --constraint requirements.lock
# Tests with real processes mostly wait, so even two cores run three of them.
TEST_PROCESSES ?= $(shell n=$$(nproc); echo $$((n < 3 ? 3 : n > 24 ? 24 : n)))
# A test with a wall-clock limit gets four cores.
REAL_TIME_TEST_PROCESSES ?= $(shell n=$$(($$(nproc) / 4)); echo $$((n < 1 ? 1 : n > 6 ? 6 : n)))
# The tests start hundreds of interpreters, which must not compile the package again each time.
unexport PYTHONDONTWRITEBYTECODE
# PYTEST_ARGUMENTS may select no test of one step, for which pytest exits with 5.
run_pytest = $(BIN)/pytest -m '$(1)' --numprocesses $(2) --dist $(3) --durations 10 \
	$(if $(PYTEST_ARGUMENTS),$(PYTEST_ARGUMENTS) || [ $$? = 5 ])
FAST_PATH_SOURCES := $(wildcard tools/fastpath/src/*)
CPP_SOURCES := $(FAST_PATH_SOURCES) $(wildcard tests/simulation/fleet/model/*.h tests/simulation/fleet/model/*.cpp)

.PHONY: demo dev check test test-parallel test-real-time lint format install install-tools compile fastpath lock clean

demo: .venv/installed
	@$(BIN)/nobleflow demo

dev: .venv/installed
	@$(BIN)/nobleflow dev

# No test of these directories starts a cluster's processes, so each core runs one.
# The short unit tests come last, and fill the time in which the longest simulations end.
check: lint
	$(BIN)/pytest -m "not real_time and not more_seeds" --numprocesses auto --dist load --maxschedchunk 1 \
		tests/simulation tests/unit

test: test-parallel
	$(MAKE) test-real-time

test-parallel: install lint
	$(call run_pytest,not real_time,$(TEST_PROCESSES),worksteal)

test-real-time: .venv/installed-dev
	$(call run_pytest,real_time,$(REAL_TIME_TEST_PROCESSES),loadgroup)

lint: .venv/installed-dev
	$(BIN)/ruff check
	$(BIN)/ruff format --check
	$(BIN)/mypy
	$(BIN)/clang-format --dry-run --Werror $(CPP_SOURCES)

format: .venv/installed-dev
	$(BIN)/ruff check --fix
	$(BIN)/ruff format
	$(BIN)/clang-format -i $(CPP_SOURCES)

# Everything that the tests need. `make --jobs` runs two steps at a time.
install: .venv/installed-dev install-tools
	$(MAKE) compile fastpath

install-tools:
	scripts/install-postgres
	scripts/install-test-tools
	scripts/install-llama-server
	npm ci --prefix clients/javascript --no-audit --no-fund

compile: .venv/installed
	$(BIN)/nobleflow compile

# `nobleflow bench` with its native module, which needs a C++20 compiler and OpenSSL 3's headers.
fastpath: .venv/installed-fastpath

# Keeps the locked versions that still fit pyproject.toml. `make lock LOCK_ARGUMENTS=--upgrade` takes the newest.
lock: | $(BIN)/python
	$(BIN)/python -m pip install --quiet --disable-pip-version-check uv
	$(BIN)/uv pip compile pyproject.toml --all-extras --universal --python-version 3.11 --no-annotate --quiet \
		--custom-compile-command "make lock" --output-file requirements.lock $(LOCK_ARGUMENTS)

clean:
	rm -rf .venv .tools .mypy_cache .ruff_cache .pytest_cache .hypothesis clients/javascript/node_modules

$(BIN)/python:
	@$(PYTHON) -c 'import sys; sys.exit(sys.version_info < (3, 11) and "Python 3.11 or newer is required: set PYTHON")'
	$(PYTHON) -m venv .venv

.venv/installed: pyproject.toml requirements.lock | $(BIN)/python
	$(PIP_INSTALL) --editable '.[bench]'
	@touch $@

.venv/installed-dev: pyproject.toml requirements.lock | $(BIN)/python
	$(PIP_INSTALL) --editable '.[postgres,dev]'
	@touch $@ .venv/installed

.venv/installed-fastpath: $(FAST_PATH_SOURCES) tools/fastpath/CMakeLists.txt | .venv/installed
	$(PIP_INSTALL) ./tools/fastpath
	@touch $@
