from collections import Counter
from random import Random
from types import SimpleNamespace

from nobleflow.cluster.interface import ProcessInfo
from nobleflow.cluster.router_urls import RouterUrls
from nobleflow.protocol.identifiers import build_process_id


def build_info(router_index, process_index, zone=""):
    router_id = f"r{router_index}"
    return ProcessInfo(build_process_id(router_id, process_index), router_id, 1, zone, "", "", f"ws://{router_id}")


class View:
    """The membership, as a process of the first router sees it."""

    def __init__(self, router_indexes, process_index=0):
        self.urls = RouterUrls(build_info(0, process_index), self, "model", Random(process_index))
        self.set_routers(router_indexes)

    def set_routers(self, router_indexes):
        self._peers = [
            SimpleNamespace(info=build_info(router, index)) for router in router_indexes for index in range(4)
        ]
        return self.urls.refresh_urls()

    def list_preferred_peers(self, model):
        return self._peers


def test_spares_of_a_process_go_to_few_routers_and_those_of_a_router_to_all():
    views = [View(range(17), process_index) for process_index in range(4)]
    spare_urls = [{view.urls.select_urls(None).spare_url for _ in range(100)} for view in views]
    assert list(map(len, spare_urls)) == [4] * 4
    assert Counter(url for urls in spare_urls for url in urls) == {f"ws://r{index}": 1 for index in range(1, 17)}


def test_only_the_workers_whose_spare_failed_get_a_new_list_in_a_large_cluster():
    view = View(range(32))
    lists = [view.urls.select_urls(None) for _ in range(100)]

    assert view.set_routers(set(range(32)) - {1})
    outdated = list(filter(view.urls.is_outdated, lists))
    assert outdated == [item for item in lists if item.spare_url == "ws://r1"] != []
    renewed = view.urls.select_urls(outdated[0])
    assert "ws://r1" not in renewed.router_urls
    assert renewed.spare_url in renewed.router_urls

    assert view.set_routers(range(32))
    assert not view.urls.is_outdated(renewed)


def test_every_worker_learns_of_each_change_in_a_small_cluster_and_keeps_its_spare():
    view = View([0])
    advertised = view.urls.select_urls(None)
    assert advertised == (["ws://r0"], None)
    for router_count in (2, 3, 4, 5, 4):
        assert not view.urls.is_outdated(advertised)
        view.set_routers(range(router_count))
        assert view.urls.is_outdated(advertised)
        advertised = view.urls.select_urls(advertised)
        assert advertised == ([f"ws://r{index}" for index in range(router_count)], "ws://r1")


def test_spare_is_in_another_zone_unless_there_is_none():
    def list_spare_urls(router_indexes):
        peers = [SimpleNamespace(info=build_info(index, 0, f"zone-{index % 2}")) for index in router_indexes]
        urls = RouterUrls(peers[0].info, SimpleNamespace(list_preferred_peers=lambda _: peers), "model", Random(0))
        urls.refresh_urls()
        return {urls.select_urls(None).spare_url for _ in range(100)}

    assert list_spare_urls(range(5)) == {"ws://r1", "ws://r3"}
    assert list_spare_urls([0, 2]) == {"ws://r2"}
