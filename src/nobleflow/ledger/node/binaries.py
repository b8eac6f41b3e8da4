"""Locates the PostgreSQL and etcd executables, and runs them without root privileges."""

import os
import pwd
import shutil
import stat
import sys
from collections.abc import Sequence
from pathlib import Path

import nobleflow

Command = Sequence[str | Path]

UNPRIVILEGED_USER = "nobody"
"""Runs the servers when the caller is root, which PostgreSQL refuses to run as."""

_PACKAGE_DIRECTORY = Path(nobleflow.__file__).parent


class MissingExecutableError(Exception):
    """A required server is not installed."""


def find_executable(name: str) -> Path:
    """Search the checkout's `.tools/`, then PATH, then Debian's PostgreSQL directories, newest first."""
    checkouts = (_PACKAGE_DIRECTORY.parents[1], Path(sys.prefix).parent)
    directories = [
        *(checkout / ".tools/conda/bin" for checkout in checkouts),
        *os.get_exec_path(),
        *sorted(Path("/usr/lib/postgresql").glob("*/bin"), reverse=True),
    ]
    path = shutil.which(name, path=os.pathsep.join(map(str, directories)))
    if path is None:
        raise MissingExecutableError(
            f"executable={name!r} is not on PATH; install it (in a checkout: scripts/install-postgres)"
        )
    return Path(path).resolve()


def find_postgres_directory() -> Path:
    """Return the directory of `postgres`, `initdb`, `pg_dump` and the other executables of one installation."""
    return find_executable("postgres").parent


def get_server_user_name() -> str:
    return UNPRIVILEGED_USER if os.geteuid() == 0 else pwd.getpwuid(os.geteuid()).pw_name


def prepare_server_directory(directory: Path) -> None:
    """Create `directory` if necessary and make it private to the user that runs the servers."""
    directory.mkdir(parents=True, exist_ok=True)
    directory.chmod(0o700)
    if os.geteuid() == 0:
        user = pwd.getpwnam(UNPRIVILEGED_USER)
        for path in (directory, *directory.rglob("*")):
            os.chown(path, user.pw_uid, user.pw_gid, follow_symlinks=False)


def build_server_command(arguments: Command, directory: Path, *, parent_death_signal: str) -> list[str]:
    """Return a command that runs `arguments` as the owner of `directory` (see `prepare_server_directory`).

    The process receives `parent_death_signal`, such as "KILL", when the thread that started it exits.
    """
    command = ["setpriv", f"--pdeathsig={parent_death_signal}", "--no-new-privs"]
    if os.geteuid() == 0:
        user = pwd.getpwnam(UNPRIVILEGED_USER)
        command += [f"--reuid={user.pw_uid}", f"--regid={user.pw_gid}", "--clear-groups"]
        paths = (directory, find_postgres_directory(), Path(sys.executable), Path(sys.prefix), _PACKAGE_DIRECTORY)
        if not all(map(_is_traversable_by_others, paths)):
            # A path is below a private directory such as /root. The capability grants read access only, and the
            # secure bit makes access(2) take it into account.
            command += ["--inh-caps=+dac_read_search", "--ambient-caps=+dac_read_search"]
            command += ["--securebits=+no_setuid_fixup"]
    return [*command, "--", *map(str, arguments)]


def _is_traversable_by_others(path: Path) -> bool:
    return all(parent.stat().st_mode & stat.S_IXOTH for parent in path.resolve().parents)
