# The systemd unit

The unit had been written from the manual and never run. It ran under systemd 252 as process 1 of a
minimal Debian 12 root, in private namespaces, with two neighboring sites set up as in
docs/operations.md. Times are single runs on three shared cores.

| Action | Result |
|---|---|
| Enable, start, reboot | Both sites are joint. Forecasts, readings, metrics and the dashboard answer. |
| SIGKILL; SIGHUP | Restarted, and joint after 2.7 s; 2.1 s. A reading confirmed before the kill is stored. |
| Stop, also of a process paused with SIGSTOP | 0.4 s, result `success` |
| Token rotation, block and unblock, as the service's user or root | Applied without a restart |
| `state/` deleted | The site exits, restarts and is joint after 2.7 s. |
| Corrupt reading store | It restarts 12 times in 20 s, names the cause each time and uses a third of a core. After `site restore` it is joint in 2.0 s. |
| Sandbox | Only the site's directory and its temporary directories are writable. Home directories are not readable, and the process has no capability. |

## Defects

| Defect | Evidence | Fix |
|---|---|---|
| A confirmed reading was lost | `state/` was a `nofail` mount that came 8 s late at boot. The site took the empty directory for a lost disk and confirmed a reading, which the mount then hid. | `RequiresMountsFor`. In the same boot sequence the site now refuses connections until the mount, and does not start if the mount fails. |
| Documented commands failed | `sudo -u splitcast splitcast` is not on sudo's path, and `journalctl` shows an ordinary user nothing. | Full commands in the docs |
| Port 443, or `state/` as a link to another disk | Permission denied; read-only file system | A drop-in for each, both run |
| No bytecode after `git pull` | `make install` compiled only after a dependency change, and the service cannot write there. About 0.08 s per start. | It always compiles. |
| `site import` as root | Without a reading store, it creates one that the site cannot open. | Documented; `chown` repairs it. |

## Rejected
- **A restart limit, or no restart after a corrupt store.** The site then needs a manual start after
  the repair, or after an address that appeared late. `RestartSteps` needs systemd 254.
- **`Type=notify`.** `systemctl start` would report a corrupt store, but the unit would no longer
  start an older version after a downgrade.
- **`ExecReload`.** It would have nothing to do, and could not report an invalid file.

## Release 0.6.0
It was not run under systemd again. `systemd-analyze verify` accepts the unit. Three replicas and a neighbor ran in mount namespaces that imitate its
sandbox: a read-only root, a private `/tmp`, an unprivileged user without capabilities, and umask 077. They took posts of 1.4 MB, annotations, tokens,
imports, backups, edits, kills and a lost `state/`, and all replicas then exported the same number of rows. `strace` showed no refused file access
besides bytecode, only `AF_INET` and `AF_UNIX` sockets, and of `/dev` only `null`, `urandom` and `shm`, which `PrivateDevices` keeps.
