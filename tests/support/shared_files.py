"""Two replicas' directories, and a `Configuration` in place of the log."""

import itertools
from pathlib import Path

from msgspec.structs import replace

from splitcast.cluster.inventory import build_inventory
from splitcast.region.site_configuration import read_settings, write_settings
from splitcast.replication.configuration import Change, Configuration, apply_change
from splitcast.site.replica import configuration_files
from splitcast.site.replica.configuration_files import ConfigurationFiles
from tests.support.cluster import create_two_site_region, release_ports

ANNOTATION = """[[annotations]]
id = "{}"
kind = "closure"
detectors = ["a0"]
start = "2027-01-08T07:00:00Z"
end = "2027-01-08T08:00:00Z"
"""


class Site:
    def __init__(self, directories):
        self.directories = directories
        self.configuration, self._indexes = Configuration(), itertools.count(1)
        self.restart_replicas()
        self.commit_plan(lambda _: self.replicas[0].read_initial_values())
        self.update_files()

    def restart_replicas(self):
        self.replicas = [
            ConfigurationFiles(path, read_settings(path), self.commit_plan)
            for path in self.directories
        ]

    def commit_plan(self, plan):
        if edits := plan(self.configuration):
            change = Change("", self.configuration.version, edits)
            self.configuration = apply_change(self.configuration, change, (1, next(self._indexes)))
        return self.configuration

    def update_files(self):
        for replica in self.replicas * 2:
            replica.update_files(self.configuration)

    def list_rejected_files(self):
        return [path for directory in self.directories for path in directory.glob("*.rejected")]


def create_directories(tmp_path, monkeypatch):
    monkeypatch.setattr(configuration_files, "EDIT_DELAY_S", 0)
    monkeypatch.setattr(configuration_files, "DELETION_DELAY_S", 0)
    region = create_two_site_region(tmp_path, "--site-replicas", "a", 2)
    release_ports()
    return [Path(replica.directory) for replica in build_inventory(region)[0].replicas]


def edit_settings(directory, **changes):
    write_settings(directory, replace(read_settings(directory), **changes))
