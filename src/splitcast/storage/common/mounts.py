"""Keeps commands from creating stores that a later mount would hide."""

from pathlib import Path

from splitcast.storage.common.environment import require_stores


def require_mounted_state(state_directory: Path) -> None:
    """Raise InputError if `state_directory` may be the mount point of an absent disk."""
    path = state_directory.resolve()
    if path.is_dir() and not _is_mount_point(path):
        require_stores(state_directory)


def _is_mount_point(path: Path) -> bool:
    """Path.is_mount misses a bind mount from the same file system."""
    import psutil  # `site run` imports this module, and does not need it

    mounts = psutil.disk_partitions(all=True)
    return path.is_mount() or any(mount.mountpoint == str(path) for mount in mounts)
