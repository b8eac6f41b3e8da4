"""The list of the stored pages and of their versions, which exposes a page that both copies have lost or reverted.

It is a trie of the page names, whose nodes are pages too. Each batch rewrites the root and the ancestors of the pages
that it stores. So in any snapshot the root has the last batch's sequence, and every other page has the sequence that
its parent lists. See journal/bugs/pages-7-page-lost-in-both-copies.md.
"""

from collections.abc import Collection, Iterable
from typing import NamedTuple, NoReturn

import msgspec

from nobleflow.ledger.log.page_codec import compress_payload, decompress_payload
from nobleflow.ledger.state import LogHead, LogKeys, LogRows, StateKeys, Steps
from nobleflow.ledger.storage.interface import DamageRecord, StorageUnavailableError

ROOT_NAME = b"\xff"
"""Another node's name continues with the prefix that its descendants have in common."""
LOAD_PAGE_COUNT = 256
MAX_CACHED_NODES = 4096
_MAX_PREFIX_BYTES = 5
"""So the pages of receipts have one leaf for each second."""

Node = dict[bytes, int]
"""The sequence of each child that is not empty."""
StoredPage = tuple[bytes, int, bytes]
"""A name, a sequence and a payload."""

_encode_node = msgspec.msgpack.Encoder().encode
_decode_node = msgspec.msgpack.Decoder(Node).decode


class TreeChanges(NamedTuple):
    nodes: dict[bytes, Node]
    pages: list[StoredPage]
    deleted_names: list[bytes]


class PageTree:
    """Each load is verified within its own snapshot, so it does not matter how far a replay has got."""

    def __init__(self, damage: DamageRecord, first_listed_sequence: int = 0) -> None:
        self.first_listed_sequence = first_listed_sequence
        """Of the first batch that stored a root, or 0. A page from before it need not be listed."""
        self._damage = damage
        self.head = LogHead()
        """Of the last snapshot or commit."""
        self._nodes: dict[bytes, Node] = {}
        """Verified ones, as of `head`. A node that does not exist is empty."""

    def is_absent(self, name: bytes, head: LogHead) -> bool:
        """Return whether the cached nodes show that no such page was stored up to `head`."""
        if head == self.head and self.first_listed_sequence == 1:
            while name != ROOT_NAME:
                if (node := self._nodes.get(parent_name := _get_parent_name(name))) is not None:
                    return name not in node
                name = parent_name
        return False

    def load_pages(self, names: Collection[bytes]) -> Steps[dict[bytes, tuple[int, bytes]]]:
        """Return the sequence and the payload of those that are stored. Nodes among them are only cached."""
        all_names = _add_ancestors(names)
        rows = yield from load_log_rows(LogKeys(page_names=all_names))
        nodes: dict[bytes, Node] = {}
        for name in all_names:
            sequence, payload = rows.pages.get(name, (0, b""))
            if name == ROOT_NAME:
                if sequence > rows.head.sequence:
                    self._raise_loss(f"the log end before {sequence=}")
                expected_sequence = rows.head.sequence if payload or self.first_listed_sequence else 0
            else:
                expected_sequence = nodes[_get_parent_name(name)].get(name, 0)
            # A repair can bring a deleted node back, which is harmless, because no parent leads to it.
            is_node = name.startswith(ROOT_NAME)
            must_be_listed = bool(payload) and not is_node and 0 < self.first_listed_sequence <= sequence + 1
            if sequence != expected_sequence and (expected_sequence or must_be_listed):
                self._raise_loss(f"page={name.hex()} are lost or stale: {sequence=}, {expected_sequence=}")
            if is_node:
                nodes[name] = _decode_node(decompress_payload(payload)) if expected_sequence else {}
        if rows.head != self.head or len(self._nodes) > MAX_CACHED_NODES:
            self.head, self._nodes = rows.head, {}
        self._nodes |= nodes
        return {name: rows.pages[name] for name in names if name in rows.pages}

    def list_names(self, low: bytes, high: bytes) -> Steps[list[bytes]]:
        """Return the pages in the range that are not empty. One that is stored meanwhile may be missing."""
        common_prefix = next(low[:length] for length in range(len(low), -1, -1) if high.startswith(low[:length]))
        names, pending_names = [], [_get_parent_name(common_prefix)]
        while chunk := pending_names[-LOAD_PAGE_COUNT:]:
            del pending_names[-LOAD_PAGE_COUNT:]
            yield from self.load_pages(chunk)
            for name in (name for parent_name in chunk for name in self._nodes[parent_name]):
                if not name.startswith(ROOT_NAME):
                    names += [name] * (low <= name < high)
                elif low[: len(prefix := name[len(ROOT_NAME) :])] <= prefix < high:
                    pending_names.append(name)
        return names

    def prepare_changes(self, head: LogHead, pages: Collection[StoredPage]) -> Steps[TreeChanges]:
        """Return what the batch after `head` must store with `pages`."""
        node_names = _add_ancestors(_get_parent_name(name) for name, _, _ in pages)
        if head != self.head or not all(map(self._nodes.__contains__, node_names)):
            yield from self.load_pages(node_names)  # If that finds a later head, the transaction is repeated.
        changes = TreeChanges({name: dict(self._nodes[name]) for name in node_names}, [], [])

        def update_parent(name: bytes, sequence: int, *, is_empty: bool) -> None:
            if is_empty:
                changes.nodes[_get_parent_name(name)].pop(name, None)
            else:
                changes.nodes[_get_parent_name(name)][name] = sequence

        for name, sequence, payload in pages:
            update_parent(name, sequence, is_empty=not payload)
        for name in reversed(node_names):
            if (node := changes.nodes[name]) or name == ROOT_NAME:
                changes.pages.append((name, head.sequence + 1, compress_payload(_encode_node(node))))
            else:
                changes.deleted_names.append(name)
            if name != ROOT_NAME:
                update_parent(name, head.sequence + 1, is_empty=not node)
        return changes

    def commit_changes(self, head: LogHead, changes: TreeChanges) -> None:
        """`head` is the batch that stored them."""
        self.head = head
        self._nodes |= changes.nodes

    def _raise_loss(self, description: str) -> NoReturn:
        self._damage.is_confirmed = True
        raise StorageUnavailableError(f"both copies of {description}; fail over or restore a backup")


def _get_parent_name(name: bytes) -> bytes:
    return name[:-1] if name.startswith(ROOT_NAME) else ROOT_NAME + name[:-1][:_MAX_PREFIX_BYTES]


def _add_ancestors(names: Iterable[bytes]) -> list[bytes]:
    """In the result, each parent precedes its children."""
    page_names, node_names = [], {ROOT_NAME}
    for name in names:
        if not name.startswith(ROOT_NAME):
            page_names.append(name)
            name = _get_parent_name(name)
        while name not in node_names:
            node_names.add(name)
            name = name[:-1]
    return sorted(node_names) + page_names


def load_log_rows(keys: LogKeys) -> Steps[LogRows]:
    rows = (yield StateKeys(log=keys)).log
    assert rows is not None
    return rows
