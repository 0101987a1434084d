"""Random commands, faults and restores: nobody who is removed, blocked or unapproved is a peer."""

import itertools
import random
import shutil
from pathlib import Path

import pytest

from splitcast.admin.membership_refresh import refresh_membership
from splitcast.errors import InputError
from splitcast.region.manifest import compute_manifest_digest
from splitcast.region.manifest_file import read_manifest
from splitcast.region.topology import extract_site_manifests
from splitcast.settings.subscription import update_subscription
from tests.membership.support import (
    Region,
    crash_at_write,
    make_key_switch_due,
    refresh_sites,
    restore_site,
)
from tests.support.membership import MANIFEST, get_peer_ids, invoke, serve_directory

SITE_IDS, MEMBER_IDS = "ab", "uvwxyz"  # the former are checked, and the latter are their neighbors
OPERATIONS = [
    *["withdraw_member", "move_site", "poll_mirror"] * 3,
    *["restore_files", "restore_registrar", "block_peer", "copy_mirror", "enroll_member"] * 2,
    *["back_up_site", "back_up_registrar", "revert_manifest", "end_policy", "rotate_key"],
]
LOST_NAMES = [["site.toml"], ["region.toml"], ["membership.toml"], ["card.toml", "region.toml"]]


class RandomRegion:
    """Each operation takes the id of a site, and extends the peers that the site must not have."""

    def __init__(self, region, mirror_url, seed):
        self.region, self.random, self.numbers = region, random.Random(seed), itertools.count(1)
        self.forbidden_ids = {site_id: set() for site_id in SITE_IDS}
        self.policy_ids, self.backups = set(SITE_IDS), {}
        self.neighbor_options = " ".join(f"--neighbor {site_id}" for site_id in SITE_IDS)
        for site_id in SITE_IDS:
            region.enroll_site(site_id, f"--accept-neighbors --mirror {mirror_url}")
        for site_id in MEMBER_IDS:
            region.enroll_site(site_id, invitation_options=self.neighbor_options)
        self.copy_mirror("a")
        refresh_sites(SITE_IDS)
        for site_id in SITE_IDS:
            self.back_up_site(site_id)
        self.back_up_registrar("a")

    def refresh_with_crash(self, site_id):
        with crash_at_write(self.random.randrange(4)):
            refresh_sites(site_id)
        refresh_sites(site_id)

    def withdraw_member(self, site_id):
        sites = read_manifest(MANIFEST).sites
        member_id = self.random.choice([x for x in MEMBER_IDS if x in sites[site_id].neighbors])
        command = self.random.choice(["remove", "revoke", f"disconnect {site_id}"])
        self.region.change_manifest(f"{command} {member_id}")
        self.refresh_with_crash(site_id)
        self.forbidden_ids[site_id].add(member_id)

    def block_peer(self, site_id):
        if peer_ids := sorted(get_peer_ids(site_id)):
            invoke(f"site block {site_id} {(peer_id := self.random.choice(peer_ids))}")
            self.forbidden_ids[site_id].add(peer_id)

    def end_policy(self, site_id):
        update_subscription(Path(site_id), accept_neighbors=False)
        self.policy_ids.discard(site_id)

    def enroll_member(self, site_id):
        member_id = f"new{next(self.numbers)}_"
        self.region.enroll_site(member_id, invitation_options=self.neighbor_options)
        for other_id in set(SITE_IDS) - self.policy_ids:
            self.forbidden_ids[other_id].add(member_id)
        self.refresh_with_crash(site_id)

    def move_site(self, site_id):
        refresh_sites(site_id)
        invoke(f"site update {site_id} --advertise-port {next(self.numbers)}")

    def rotate_key(self, site_id):
        self.move_site(site_id)
        invoke(f"site rotate-certificate {site_id}")
        self.back_up_site(site_id)
        make_key_switch_due(site_id)
        self.refresh_with_crash(site_id)
        refresh_sites(site_id)
        self.back_up_registrar(site_id)  # an earlier copy knows only the deleted key

    def copy_mirror(self, _):
        shutil.copytree("public", "mirror", dirs_exist_ok=True)

    def poll_mirror(self, site_id):
        refresh_membership(Path(site_id), skipped_urls=[self.region.url])

    def back_up_site(self, site_id):
        self.backups[site_id] = f"backup{next(self.numbers)}.zip"
        invoke(f"site backup {site_id} {self.backups[site_id]}")

    def restore_files(self, site_id):
        lost_names = self.random.choice([[], *LOST_NAMES])
        restore_site(site_id, self.backups[site_id], lost_names)
        if "region.toml" not in lost_names:
            self.policy_ids.discard(site_id)

    def back_up_registrar(self, _):
        self.registrar_backup = f"copy{next(self.numbers)}"
        self.region.back_up_registrar(self.registrar_backup)

    def restore_registrar(self, _):
        self.region.restore_registrar(self.registrar_backup)

    def revert_manifest(self, site_id):
        """An editor saves a file from before a removal, and a site sends its card meanwhile."""
        outdated_content = MANIFEST.read_bytes()
        self.withdraw_member(site_id)
        if (content := MANIFEST.read_bytes()) != outdated_content:
            MANIFEST.write_bytes(outdated_content)
            with pytest.raises(InputError, match="503"):
                self.move_site(site_id)
            MANIFEST.write_bytes(content)


@pytest.mark.parametrize("seed", range(3))
def test_sites_keep_removals_and_reach_the_newest_revision(tmp_path, monkeypatch, seed):
    monkeypatch.chdir(tmp_path)
    with Region() as region, serve_directory("mirror") as mirror:
        model = RandomRegion(region, mirror.url, seed)
        peer_count = 0
        for name in model.random.sample(OPERATIONS, len(OPERATIONS)):
            getattr(model, name)(model.random.choice(SITE_IDS))
            for site_id in SITE_IDS:
                assert not get_peer_ids(site_id) & model.forbidden_ids[site_id], name
                peer_count += len(get_peer_ids(site_id))
        assert peer_count > len(OPERATIONS)
        for site_id in SITE_IDS:
            model.move_site(site_id)
        assert refresh_sites(SITE_IDS) == []
        excerpts = extract_site_manifests(read_manifest(MANIFEST))
        for site_id in SITE_IDS:
            joined = read_manifest(Path(site_id, "region.toml"))
            assert compute_manifest_digest(joined) == compute_manifest_digest(excerpts[site_id])
            assert not get_peer_ids(site_id) & model.forbidden_ids[site_id]
