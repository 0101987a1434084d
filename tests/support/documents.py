"""A replicated site without processes: real directories and commands, and a list as its log."""

from pathlib import Path

from splitcast.admin import document_editing
from splitcast.cluster.inventory import build_inventory
from splitcast.replica.control import Reply
from splitcast.replica.document_cache import DocumentCache, read_cached_values
from splitcast.replication.configuration import Configuration, ConfigurationChange, apply_change
from splitcast.settings.replica_settings import read_replica_settings
from tests.support.cluster import create_two_site_region

ANNOTATION = """[[annotations]]
id = "{}"
kind = "closure"
detectors = ["a0"]
start = "2027-01-08T07:00:00Z"
end = "2027-01-08T08:00:00Z"
"""


def create_replica_directories(directory, replica_count=2):
    region = create_two_site_region(directory, "--site-replicas", "a", replica_count)
    return [Path(each.directory) for each in build_inventory(region)[0].replicas]


class LoggedSite:
    """Every command is committed at once, and all replicas then write their caches."""

    def __init__(self, directory, monkeypatch):
        self.directories = create_replica_directories(directory)
        self.configuration = Configuration()
        self._caches = list(map(DocumentCache, self.directories))
        self._commit_change(
            ConfigurationChange("", (0, 0), read_cached_values(self.directories[0]))
        )
        monkeypatch.setattr(document_editing, "_find_replica", read_replica_settings)
        monkeypatch.setattr(document_editing, "send_when_started", self._answer_request)

    def update_caches(self):
        for cache in self._caches:
            cache.write_values(self.configuration.get_values(), self.configuration.version)

    def _commit_change(self, change):
        position = 1, self.configuration.version[1] + 1
        self.configuration = apply_change(self.configuration, change, position)
        self.update_caches()
        return self.configuration.version == position

    def _answer_request(self, _directory, _replica, request):
        is_done = request.change and self._commit_change(request.change)
        return Reply(None, configuration=None if is_done else self.configuration)
