"""The order in which a large site screens its blocks, and how often."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from types import SimpleNamespace

from splitcast.storage.readings.store import ReadingStore
from splitcast.system import foreground
from splitcast.worker import history_builder, history_file
from splitcast.worker.screening_file import SCREENING_FILE, ScreeningFile
from tests.worker.test_history_blocks import DETECTOR_IDS, INTERVAL_S, PARTITION, Site


def test_queued_posts_are_screened_once_per_block(tmp_path):
    with closing(ReadingStore(tmp_path, INTERVAL_S)) as store:
        site = Site(store)
        row, versions = site.row_count, site.list_versions()
        for detector_id in (*DETECTOR_IDS, DETECTOR_IDS[0]):  # the last one overwrites a reading
            site.post_readings([row], [detector_id])
        assert site.loader.load_recent_writes()
        assert site.list_versions() == [version + 1 for version in versions]
        site.check_history()


def test_old_correction_pauses_for_a_step_and_a_recent_post_does_not(tmp_path, monkeypatch):
    pauses = []
    clock = SimpleNamespace(monotonic=lambda: sum(pauses), sleep=pauses.append)
    monkeypatch.setattr(foreground, "time", clock)
    with closing(ReadingStore(tmp_path, INTERVAL_S)) as store, ThreadPoolExecutor(1) as executor:
        site = Site(store)

        def measure_pause_s(row, run):
            pauses.clear()
            site.post_readings([row], "a")
            run(site.loader.update_blocks)
            return sum(pauses)

        def run_on_other_thread(function):
            executor.submit(function).result()

        assert measure_pause_s(9, run_on_other_thread) == 0
        with foreground.run_in_foreground():
            assert measure_pause_s(site.row_count, run_on_other_thread) == 0
            assert measure_pause_s(10, run_on_other_thread) >= foreground.MAX_PAUSE_S
            assert measure_pause_s(11, lambda function: function()) == 0
        site.check_history()


def test_comparison_of_chunks_with_many_blocks_pauses_for_a_step(tmp_path, monkeypatch):
    with closing(ReadingStore(tmp_path, INTERVAL_S)) as store, ThreadPoolExecutor(1) as executor:
        site, pauses = Site(store, is_started=False), []
        site.loader = site.start_loader([(key,) for key in DETECTOR_IDS])
        site.post_readings([9], "a")
        monkeypatch.setattr(store, "get_write", lambda _: None)  # as for an import
        site.loader.load_changes()
        clock = SimpleNamespace(monotonic=lambda: sum(pauses), sleep=pauses.append)
        monkeypatch.setattr(foreground, "time", clock)
        with foreground.run_in_foreground():
            executor.submit(list, site.loader.queue._compare_chunks(is_near=False)).result()
        assert sum(pauses) >= foreground.MAX_PAUSE_S
        site.follow_store()
        site.check_history()


def test_screening_resumes_during_a_slow_commit_but_not_a_quick_one(monkeypatch):
    pauses = []
    clock = SimpleNamespace(monotonic=lambda: sum(pauses), sleep=pauses.append)
    monkeypatch.setattr(foreground, "time", clock)
    with foreground.run_in_foreground(), ThreadPoolExecutor(1) as executor:
        with foreground.leave_foreground():
            for _ in range(100):
                executor.submit(foreground.yield_to_foreground).result()
            assert foreground.SHORT_WAIT_S <= sum(pauses) < 2 * foreground.SHORT_WAIT_S
        executor.submit(foreground.yield_to_foreground).result()
        assert sum(pauses) > foreground.MAX_PAUSE_S


def test_full_disk_is_logged_once_until_a_file_is_saved(tmp_path, monkeypatch, caplog):
    with closing(ReadingStore(tmp_path, INTERVAL_S)) as store:
        site = Site(store)
        for expected_count, free_bytes in ((1, 1 << 60), (1, 1 << 60), (1, 0), (2, 1 << 60)):
            monkeypatch.setattr(history_file, "MIN_FREE_BYTES", free_bytes)
            for path in site.list_files():
                path.unlink()
            site.post_readings([9])
            site.follow_store()
            assert caplog.messages.count("history file not saved") == expected_count


def test_child_process_writes_the_screening_file_unless_a_block_has_no_file(tmp_path, monkeypatch):
    monkeypatch.setattr(history_builder, "MIN_EXPORTED_BLOCK_COUNT", len(PARTITION))
    path, save_in_process = tmp_path / SCREENING_FILE, history_builder.save_snapshots_in_process
    with closing(ReadingStore(tmp_path, INTERVAL_S)) as store:
        site = Site(store)
        history = site.loader.history
        assert save_in_process(tmp_path, history)
        assert not any(block.has_unsaved_days for block in history.blocks)
        content = path.read_bytes()
        path.unlink()
        site.list_files()[0].unlink()
        assert not save_in_process(tmp_path, history) and not path.exists()
        ScreeningFile(tmp_path, store).save_if_changed(history, save_in_process)
        assert path.read_bytes() == content

        site.post_readings([9])
        site.follow_store()
        ScreeningFile(tmp_path, store).save_if_changed(history)  # as after a restart
        assert history.blocks[0].has_unsaved_days and path.read_bytes() == content
