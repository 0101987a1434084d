"""The command tree. A command's module is imported on use, which keeps a running site small."""

import gc
import pkgutil
import sys

import click

from splitcast.errors import SplitcastError


def import_command(target: str) -> click.Command:
    """Import `module:function` from this package, and exempt all objects from garbage collection.

    Collections would take a tenth of the import time, and copy the pages that forked sites share.
    """
    gc.disable()
    try:
        command: click.Command = pkgutil.resolve_name(f"splitcast.cli.{target}")
    finally:
        gc.freeze()
        gc.enable()
    return command


class LazyGroup(click.Group):
    """A group whose `targets` map command names to `module:function` in this package."""

    def __init__(self, name: str, description: str, targets: dict[str, str]) -> None:
        super().__init__(name, help=description)
        self._targets = targets

    def list_commands(self, ctx: click.Context) -> list[str]:
        return sorted([*self.commands, *self._targets])

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in self._targets:
            return self.commands.get(cmd_name)
        return import_command(self._targets[cmd_name])


ROOT_COMMANDS = {
    "demo": "demo:run_demo",
    "evaluate": "evaluate:run_evaluation",
    "feed": "feed:feed_readings",
    "relay": "relay:run_relay",
    "simulate": "simulate:run_simulation",
    "leakage": "leakage:report_leakage",
}
REGION_COMMANDS = {
    "init": "region:initialize_region",
    "add": "membership:add_sites",
    "remove": "membership:remove_site",
    "revoke": "membership:revoke_site_keys",
    "publish": "maintainer:publish_revision",
    "rotate-key": "maintainer:rotate_maintainer_key",
    "serve": "maintainer:serve_region",
    "invite": "maintainer:invite_site",
    "connect": "membership:connect_sites",
    "disconnect": "membership:disconnect_sites",
    "unlink": "membership:remove_link",
    "suggest-links": "membership:print_link_suggestions",
    "list-detectors": "topology:print_detector_list",
    "propose-links": "topology:print_link_proposals",
    "health": "health:print_health",
    "create": "region:create_region",
    "generate-history": "region:generate_history",
}
CLUSTER_COMMANDS = {
    "inventory": "cluster:print_inventory",
    "up": "cluster:start_cluster",
}
REPLICA_COMMANDS = {
    "add": "replicas:add_replica",
    "list": "replicas:list_replicas",
    "recover": "replicas:recover_site",
    "remove": "replicas:remove_replica",
}
SITE_COMMANDS = {
    "doctor": "inspection:run_doctor",
    "gain": "gain:report_gain",
    "audit": "inspection:print_audit",
    "init": "enrollment:initialize_site",
    "update": "enrollment:update_site",
    "join": "enrollment:join_region",
    "enroll": "enrollment:enroll_site",
    "approve": "subscription:approve_neighbors",
    "refresh": "subscription:refresh_site",
    "block": "enrollment:block_neighbor",
    "unblock": "enrollment:unblock_neighbor",
    "settings": "settings:print_settings",
    "apply": "settings:apply_settings",
    "token": "credentials:print_token",
    "add-token": "named_tokens:add_token",
    "list-tokens": "named_tokens:list_tokens",
    "revoke-token": "named_tokens:revoke_token",
    "rotate-token": "credentials:rotate_token",
    "rotate-certificate": "credentials:rotate_certificate",
    "rotate-api-certificate": "credentials:rotate_api_certificate",
    "backup": "backup:back_up_site",
    "restore": "backup:restore_site",
    "export": "export:export_readings",
    "import": "readings:import_readings",
    "source": "source:save_source",
    "routes": "routes:load_routes",
    "check-feeds": "feed_check:check_feeds",
    "changes": "changes:list_changes",
    "undo": "changes:undo_changes",
    "redo": "changes:redo_changes",
    "delete": "changes:delete_readings",
    "finalize": "changes:finalize_changes",
    "confirm-level": "annotations:confirm_level",
    "plan": "annotations:plan_period",
    "annotations": "annotations:list_annotations",
    "remove-annotation": "annotations:delete_annotation",
    "dismiss-loss": "losses:dismiss_loss",
    "force-recovery": "run:force_recovery",
    "run": "run:run_site",
}


def main() -> None:
    root = LazyGroup("splitcast", "Train and serve traffic forecasts jointly.", ROOT_COMMANDS)
    root.add_command(LazyGroup("region", "Create or change a region.", REGION_COMMANDS))
    root.add_command(LazyGroup("cluster", "Run many sites on one host.", CLUSTER_COMMANDS))
    root.add_command(LazyGroup("site", "Operate one site.", SITE_COMMANDS))
    root.add_command(LazyGroup("replica", "Run one site on several machines.", REPLICA_COMMANDS))
    try:
        click.version_option(package_name="splitcast")(root)(prog_name="splitcast")
    except (SplitcastError, OSError) as error:
        sys.exit(f"Error: {error}")
