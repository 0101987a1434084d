"""Large files are parsed by a child process, while access settings apply at once."""

import asyncio
import os
import pickle
import random
import shutil
import signal
from unittest.mock import AsyncMock, Mock

import psutil
import pytest
from msgspec.structs import replace

from splitcast.errors import InputError
from splitcast.region.detector_details import (
    DetectorDetails,
    read_detector_details,
    write_detector_details,
)
from splitcast.region.manifest_file import MANIFEST_FILE
from splitcast.region.membership import CARD_FILE, read_card
from splitcast.server import configuration_loader, deferred_reads
from splitcast.server.configuration_loader import ConfigurationLoader, load_documents
from splitcast.server.processes import fork_process
from splitcast.settings.site_configuration import (
    get_configuration_version,
    load_site_configuration,
    write_settings,
)
from splitcast.system.caches import FileRead
from splitcast.system.files import replace_file, write_toml
from tests.support.cluster import create_two_site_region


@pytest.fixture(scope="module")
def template(tmp_path_factory):
    return create_two_site_region(tmp_path_factory.mktemp("region")) / "sites/a"


@pytest.fixture
def directory(template, tmp_path, monkeypatch):
    monkeypatch.setattr(configuration_loader, "MAX_PARSED_BYTES", 0)
    monkeypatch.setattr(deferred_reads, "start_process", AsyncMock(side_effect=fork_process))
    return shutil.copytree(template, tmp_path / "site")


def add_detector(directory, detector_id):
    card = read_card(directory / CARD_FILE)
    write_toml(directory / CARD_FILE, replace(card, detectors=(*card.detectors, detector_id)))


def run_reads(loader):
    for read in loader.deferred_reads:
        asyncio.run(deferred_reads.run_deferred_read(read, loader.cache))


@pytest.mark.parametrize("seed", range(10))
def test_edits_and_reads_in_any_order_end_with_the_content_of_the_files(
    directory, monkeypatch, seed
):
    generator, manifest_text = random.Random(seed), (directory / MANIFEST_FILE).read_bytes()
    loader = ConfigurationLoader(get_configuration_version(directory))
    running = load_site_configuration(directory)
    tokens = running.settings.read_tokens

    async def run_child(read):
        """Like the child, it reads the files later than the load that has deferred the read."""
        if generator.random() < 0.2:
            raise OSError
        try:
            return b"r", pickle.dumps(read.call_function())
        except InputError as error:
            return b"e", pickle.dumps(str(error))

    monkeypatch.setattr(deferred_reads, "_run_child", run_child)
    for index in range(40):
        action = generator.choice(["token", "card", "details", "manifest", "read", "load"])
        if action == "token":
            tokens = (f"token-{index:016}",)
            write_settings(directory, replace(running.settings, read_tokens=tokens))
        elif action == "card":
            add_detector(directory, f"new{index}")
        elif action == "details":
            write_detector_details(directory, {"a0": DetectorDetails(lanes=index)}, ["a0"])
        elif action == "manifest":
            replace_file(directory / MANIFEST_FILE, generator.choice([b"x = [", manifest_text]))
        elif action == "read":
            run_reads(loader)
        else:
            running = result.configuration if (result := loader.load_changes(running)) else running
            assert running.settings.read_tokens == tokens
    replace_file(directory / MANIFEST_FILE, manifest_text)
    running = loader.load_changes(running).configuration
    run_reads(loader)
    result = loader.load_changes(running)
    assert result == (load_documents(load_site_configuration(directory), []), [], True)
    assert loader.load_changes(result.configuration) is None


def test_child_parses_the_files_and_their_pickle_is_reused(directory, monkeypatch):
    loader, running = ConfigurationLoader(None), load_site_configuration(directory)
    add_detector(directory, "new")
    write_detector_details(directory, {"a0": DetectorDetails(lanes=3)}, ["a0"])
    assert loader.load_changes(running).configuration.manifest is running.manifest
    run_reads(loader)
    monkeypatch.setattr(pickle, "dumps", Mock(side_effect=OSError))
    configuration, errors, _ = loader.load_changes(running)
    assert errors == [] and loader.is_complete
    assert pickle.loads(configuration.encode_manifest()).sites["a"].detectors[-1] == "new"
    assert configuration.documents[read_detector_details]["a0"].lanes == 3


def test_invalid_file_is_reported_and_not_parsed_again(directory):
    loader, running = ConfigurationLoader(None), load_site_configuration(directory)
    replace_file(directory / MANIFEST_FILE, b"x = [")
    assert loader.load_changes(running).errors == []
    run_reads(loader)
    for _ in range(2):
        assert MANIFEST_FILE in loader.load_changes(running).errors[0]
        assert loader.deferred_reads == []


def test_server_parses_the_file_itself_if_the_child_is_killed(directory, monkeypatch, caplog):
    start_process = deferred_reads.start_process

    async def start_and_kill(_, arguments, descriptors):
        os.kill(pid := await start_process(signal.pause, (), descriptors), signal.SIGKILL)
        return pid

    monkeypatch.setattr(deferred_reads, "start_process", start_and_kill)
    loader, running = ConfigurationLoader(None), load_site_configuration(directory)
    add_detector(directory, "new")
    loader.load_changes(running)
    run_reads(loader)
    assert "cannot parse a large file" in caplog.text
    assert loader.load_changes(running).configuration.manifest.sites["a"].detectors[-1] == "new"


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_no_load_parses_the_file_of_a_killed_or_paused_child(directory, monkeypatch, signal_number):
    """Requests wait for a load only briefly, so a slow one would let a revoked token in."""
    start_process, pids = deferred_reads.start_process, []

    async def start_and_signal(_, arguments, descriptors):
        pids.append(await start_process(signal.pause, (), descriptors))
        os.kill(pids[0], signal_number)
        return pids[0]

    monkeypatch.setattr(deferred_reads, "start_process", start_and_signal)
    monkeypatch.setattr(deferred_reads, "CHILD_TIMEOUT_S", 0.1)
    loader, running = ConfigurationLoader(None), load_site_configuration(directory)
    add_detector(directory, "new")
    loader.load_changes(running)
    (read,) = loader.deferred_reads
    asyncio.run(asyncio.wait_for(deferred_reads.run_deferred_read(read, loader.cache), 10))
    assert not psutil.pid_exists(pids[0])
    monkeypatch.setattr(FileRead, "call_function", Mock(side_effect=OSError))
    assert loader.load_changes(running).configuration.manifest.sites["a"].detectors[-1] == "new"
