"""News for every process, which travels in the gossip's frames. Delivery is best effort, and at most once."""

from collections.abc import Callable
from random import Random

from msgspec.structs import replace

from nobleflow.cluster.messages import Announcement
from nobleflow.cluster.topology import GOSSIP_TARGET_COUNT

_REMEMBERED_ID_COUNT = 1 << 14


class AnnouncementQueue:
    def __init__(self, random: Random) -> None:
        self._random = random
        self._subscribers: dict[str, Callable[[bytes], None]] = {}
        self._seen_ids: dict[int, None] = {}
        self._rounds: list[list[Announcement]] = [[] for _ in range(GOSSIP_TARGET_COUNT)]
        """What arrived before each of the last rounds, the latest last."""

    def subscribe_to_topic(self, topic: str, receive_payload: Callable[[bytes], None]) -> None:
        self._subscribers[topic] = receive_payload

    def announce_to_peers(self, topic: str, payload: bytes) -> None:
        self._queue_announcement(Announcement(self._random.getrandbits(63), topic, payload))

    def receive_announcements(self, announcements: list[Announcement]) -> None:
        for announcement in announcements:
            if announcement.announcement_id not in self._seen_ids:
                self._queue_announcement(announcement)
                if receive_payload := self._subscribers.get(announcement.topic):
                    receive_payload(announcement.payload)

    def take_round(self) -> list[Announcement]:
        """Return each announcement once for each gossip target."""
        announcements = [announcement for arrivals in self._rounds for announcement in arrivals]
        self._rounds = [*self._rounds[1:], []]
        return announcements

    def _queue_announcement(self, announcement: Announcement) -> None:
        self._seen_ids[announcement.announcement_id] = None
        if len(self._seen_ids) > _REMEMBERED_ID_COUNT:
            del self._seen_ids[next(iter(self._seen_ids))]
        if announcement.hop_limit:
            self._rounds[-1].append(replace(announcement, hop_limit=announcement.hop_limit - 1))
