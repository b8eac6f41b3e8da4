"""How far a secrets file is in the rotation of each list, in a form that reveals no secret."""

import re
from collections.abc import Sequence

from msgspec import Struct

from nobleflow.protocol.credentials import Secrets, compute_secret_id


class ListVersion(Struct, frozen=True, order=True, array_like=True):
    generation: int
    """That of the newest secret."""
    step_index: int
    """0 after `add`, 1 after `promote` and 2 after `retire`."""
    secret_ids: tuple[str, ...]

    def is_newer_than(self, other: "ListVersion") -> bool:
        """A list that `secrets rotate` has never changed shows no order."""
        return self.generation > 0 and (self.generation, self.step_index) > (other.generation, other.step_index)


class SecretVersions(Struct, frozen=True, tag=True):
    cluster: ListVersion
    signing: ListVersion
    admin: ListVersion
    management: ListVersion
    is_signing_secret_leaked: bool

    def list_versions(self) -> list[ListVersion]:
        return [self.cluster, self.signing, self.admin, self.management]

    def is_ahead_of(self, other: "SecretVersions") -> bool:
        return any(map(ListVersion.is_newer_than, self.list_versions(), other.list_versions()))


def get_secret_generation(secret: str) -> int:
    """A rotated secret starts with `g<number>-`, so the file itself shows which step comes next."""
    match = re.match(r"g([0-9]{1,18})-", secret)
    return int(match[1]) if match else 0


def compute_list_version(entries: Sequence[str]) -> ListVersion:
    generations = list(map(get_secret_generation, entries))
    step_index = 2 if len(entries) <= 1 else int(generations[0] == max(generations))
    return ListVersion(max(generations, default=0), step_index, tuple(map(compute_secret_id, entries)))


def compute_secret_versions(secrets: Secrets) -> SecretVersions:
    return SecretVersions(
        compute_list_version(secrets.cluster_secrets),
        compute_list_version(secrets.signing_secrets),
        compute_list_version(secrets.admin_tokens),
        compute_list_version(secrets.management_tokens),
        secrets.is_signing_secret_leaked,
    )


def find_outdated_versions(files: Sequence[SecretVersions]) -> set[SecretVersions]:
    """Return those with a list that differs from the newest one. Of equally new lists, the most common counts."""
    outdated = set()
    for versions in zip(*(file.list_versions() for file in files), strict=True):
        _, newest = max(((item.generation, item.step_index, versions.count(item)), item) for item in set(versions))
        outdated |= {file for file, version in zip(files, versions, strict=True) if version != newest}
    return outdated
