PYTHON ?= python3
BIN := .venv/bin

.PHONY: install demo test lint lock

# A service cannot write its own bytecode, so it is refreshed after every change of the source.
install: .venv/installed
	@$(BIN)/python -m compileall -q src

$(BIN)/python:
	@$(PYTHON) -c 'import sys; sys.exit(sys.version_info < (3, 11) or sys.platform != "linux")' || \
		{ echo "splitcast needs Linux and Python 3.11+; select one with PYTHON=python3.11" >&2; exit 1; }
	$(PYTHON) -m venv .venv

# Only the dependencies of a running site, at their locked versions.
.venv/installed-runtime: pyproject.toml requirements.lock | $(BIN)/python
	$(BIN)/python -m pip install --quiet --constraint requirements.lock --editable .
	touch $@

.venv/installed: pyproject.toml requirements.lock | $(BIN)/python
	$(BIN)/python -m pip install --quiet --requirement requirements.lock
	$(BIN)/python -m pip install --quiet --no-deps --editable .
	touch $@ .venv/installed-runtime

demo: .venv/installed-runtime
	@$(BIN)/python -m compileall -q src
	$(BIN)/splitcast demo $(if $(PORT),--port $(PORT))

# Two workers per usable core, since the end-to-end tests mostly wait for steps.
# The files start in the order that tests/conftest.py gives them.
test: install
	$(BIN)/pytest -ra --numprocesses $$((2 * $$(nproc))) --maxprocesses 12 --dist loadfile \
		--no-loadscope-reorder

lint: install
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy --strict
	$(BIN)/lint-imports

lock:
	uv pip compile --quiet --universal --python-version 3.11 --extra dev --no-header \
		--no-annotate --output-file requirements.lock pyproject.toml
