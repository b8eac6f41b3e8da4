"""A testbed whose nodes each have a network namespace, a disk and a wall clock. The scenario starts its cluster."""

import asyncio
import itertools
import time

from audit.cluster import AUTHORITY_FILE, Cluster, Node
from audit.commands import read_admin_token
from audit.http_api import NETWORK_ERRORS, RouterApi
from audit.records import MAIN_MODEL, JsonObject, Reading
from audit.scenarios.testbed import Testbed, build_body, build_headers


class ClusterTestbed(Testbed):
    async def start(self) -> None:
        pass

    def create_cluster(
        self, router_count: int, *router_options: object, ledger: str = "sqlite", has_tls: bool = False
    ) -> Cluster:
        self.cluster = Cluster(self.directory, router_count, 1, ledger, has_tls=has_tls)
        self.routers = self.cluster.routers
        for node in self.routers:
            node.set_option("--resume-window-seconds", 300)
            node.command += router_options
        return self.cluster

    async def start_cluster(self) -> None:
        cluster = self.cluster
        await cluster.start()
        self.ssl_context.load_verify_locations(AUTHORITY_FILE)
        await cluster.wait_for_recovery(cluster.nodes)
        self.api = RouterApi(self.session, cluster.router_urls.copy(), self.random)
        self.worker_urls, self.secrets_file = cluster.worker_urls, cluster.secrets_file
        self.environment["NOBLEFLOW_SECRETS_FILE"] = str(cluster.secrets_file)
        self.environment["NOBLEFLOW_LEDGER_ADDRESSES"] = cluster.ledger_addresses
        self.admin_token = read_admin_token(self.secrets_file)
        self.management_token = (await self.run_cli("secrets", "management-token", self.secrets_file))[1].strip()

    async def start_service(
        self, router_count: int, *router_options: object, worker_count: int = 6, has_tls: bool = False
    ) -> str:
        """Start a cluster with workers, and return an API key of the wallet `user`."""
        self.create_cluster(router_count, *router_options, has_tls=has_tls)
        await self.start_cluster()
        self.workers = await self.start_workers(worker_count)
        return await self.create_wallet("user")

    def list_unplanned_exits(self) -> list[str]:
        """A drain exits with 0, and a kill with -9."""
        exit_codes = {node.node_id: node.process.returncode for node in self.cluster.nodes}
        exits = [f"{node_id} exited with {code=}" for node_id, code in exit_codes.items() if code not in (None, 0, -9)]
        return super().list_unplanned_exits() + exits

    def get_url(self, node: Node) -> str:
        return self.cluster.router_urls[self.routers.index(node)]

    def exclude_routers(self, *nodes: Node) -> None:
        """Send the testbed's own requests only to the other routers."""
        self.api.router_urls = [self.get_url(node) for node in self.routers if node not in nodes]

    async def list_members(self, receipt: str) -> list[Node]:
        """Return the routers that hold the stream, its leader first."""
        _, details = await self.api.fetch_json(f"/admin/streams/{receipt}", self.admin_token)
        members = [node for node in self.routers if node.node_id in details["replica_router_ids"]]
        return sorted(members, key=lambda node: node.node_id != details["leader_router_id"])

    async def send_request(self, node: Node, method: str, path: str, api_key: str) -> tuple[int, JsonObject]:
        try:
            async with (
                asyncio.timeout(10),
                self.session.request(method, self.get_url(node) + path, headers=build_headers(api_key)) as response,
            ):
                return response.status, await response.json()
        except NETWORK_ERRORS:
            return 0, {}

    async def follow_new_stream(self, api_key: str, max_tokens: int, model: str = MAIN_MODEL) -> "StreamFollower":
        reading = await self.read_new_stream(api_key, build_body(max_tokens, model=model), close_after_tokens=1)
        return StreamFollower(self, api_key, reading)


class StreamFollower:
    """Reads a stream to its end, and resumes after each failure."""

    def __init__(self, testbed: Testbed, api_key: str, first_reading: Reading) -> None:
        self.receipt = first_reading.receipt
        self.readings = [first_reading]
        self.task = testbed.start_task(self.read_to_end(testbed.api, api_key))

    async def read_to_end(self, api: RouterApi, api_key: str) -> None:
        while not self.readings[-1].end:
            offset = self.get_token_count()
            self.readings.append(Reading("resume", api.choose_router(), offset, time.time()))
            path = f"/v1/streams/{self.receipt}?after={offset - 1}"
            await api.read_events(self.readings[-1], path, build_headers(api_key))
            await asyncio.sleep(0.1)

    def get_token_count(self) -> int:
        return self.readings[-1].get_next_offset()

    def measure_longest_stall(self, start_time: float = 0) -> float:
        times = [event.time for reading in self.readings for event in reading.events]
        times += [] if self.readings[-1].end else [time.time()]
        return round(max(end - max(start, start_time) for start, end in itertools.pairwise(times)), 2)
