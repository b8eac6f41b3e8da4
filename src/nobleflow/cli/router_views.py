"""Checks the claim of a router that others are down, as it may be cut off. See journal/commands-in-partitions.md."""

import time
from collections.abc import Collection, Iterator
from concurrent.futures import ThreadPoolExecutor

from nobleflow.api.operations import ClusterStatus
from nobleflow.cli.admin_client import AdminClient
from nobleflow.cli.common import CommandError

MAJORITY_TIMEOUT_SECONDS = 10.0
_PROBE_THREAD_COUNT = 32


def fetch_majority_status(client: AdminClient, excluded_ids: Collection[str]) -> ClusterStatus:
    """Return the status of a router that reaches most routers outside `excluded_ids`. `client` then asks it first."""
    deadline = time.monotonic() + MAJORITY_TIMEOUT_SECONDS
    while True:
        status = client.send_request("GET", "/admin/status", ClusterStatus)
        if not (reason := status.find_minority_reason(excluded_ids)):
            return status
        for url, other_status in _probe_urls(client, client.router_urls):
            if not other_status.find_minority_reason(excluded_ids):
                client.prefer_router_url(url)
                return other_status
        if time.monotonic() > deadline:
            raise CommandError(reason)
        time.sleep(0.5)


def find_answering_routers(client: AdminClient, status: ClusterStatus, router_ids: Collection[str]) -> dict[str, str]:
    """Return, by router id, the URL of each of `router_ids` that answers this command, whatever `status` says of it."""
    client.add_router_urls(router.url for router in status.routers)
    other_urls = {router.url for router in status.routers if router.state != "down"}
    other_urls -= {router.url for router in status.routers if router.router_id in router_ids}
    answers = _probe_urls(client, [url for url in client.router_urls if url not in other_urls])
    return {answer.answering_router_id: url for url, answer in answers if answer.answering_router_id in router_ids}


def _probe_urls(client: AdminClient, urls: list[str]) -> Iterator[tuple[str, ClusterStatus]]:
    def fetch_status(url: str) -> ClusterStatus | None:
        try:
            return client.send_request("GET", "/admin/status", ClusterStatus, urls=[url])
        except CommandError:  # Also a refusal: the URL of a router that is gone may belong to another server now.
            return None

    with ThreadPoolExecutor(_PROBE_THREAD_COUNT) as executor:
        statuses = list(executor.map(fetch_status, urls))
    return ((url, status) for url, status in zip(urls, statuses, strict=True) if status)
