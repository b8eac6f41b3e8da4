"""The cluster version, which decides what routers and the ledger may write. See docs/versions.md."""

from collections.abc import Callable
from typing import NamedTuple

FIRST_VERSION = 1
"""That of release 0.5.0, and of a process that has not learned another yet."""
ARBITRATION_VERSION = 3
"""From this version on, the ledger can decide a segment's next generation."""


class VersionRange(NamedTuple):
    """The cluster versions at which a release can run, both included."""

    oldest: int
    newest: int

    def includes_version(self, version: int) -> bool:
        return self.oldest <= version <= self.newest

    def __str__(self) -> str:
        return f"{self.oldest}-{self.newest}"


SUPPORTED_VERSIONS = VersionRange(1, 3)


class ClusterVersion:
    """The highest cluster version that one process knows. It never falls."""

    def __init__(self, value: int = FIRST_VERSION, supported: VersionRange | None = None) -> None:
        self.value = value
        self.supported = supported or SUPPORTED_VERSIONS
        self.listeners: dict[Callable[[], None], None] = {}
        """An ordered set. They are called after each rise, also after one beyond `supported`."""

    def raise_to(self, version: int) -> None:
        if version > self.value:
            self.value = version
            for listener in list(self.listeners):
                listener()

    def allows_type(self, message_type: type) -> bool:
        """A record, message or operation that a later version added declares it as `min_cluster_version`."""
        return self.value >= getattr(message_type, "min_cluster_version", FIRST_VERSION)

    def find_refusal(self) -> str | None:
        """Return the reason if this release must not run."""
        if self.supported.includes_version(self.value):
            return None
        remedy = "install a later release"
        if self.value < self.supported.oldest:
            remedy = "install an earlier release, and run `nobleflow upgrade finalize` with that first"
        return f"cluster_version={self.value}, but this release supports versions {self.supported}; {remedy}"
