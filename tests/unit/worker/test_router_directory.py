"""The order in which a worker dials routers."""

from random import Random

import pytest

from nobleflow.worker.routers import RouterDirectory


@pytest.mark.parametrize("configured_url", ["ws://a", "ws://a/", "ws://a/v1/worker"])
@pytest.mark.parametrize("advertised_url", ["ws://a", "ws://a/v1/worker"])
def test_failed_router_is_dialed_last_however_its_url_is_spelled(configured_url, advertised_url):
    directory = RouterDirectory([configured_url], uses_discovery=True, random=Random(0))
    directory.set_advertised_urls([advertised_url, "ws://b"])
    for _ in range(20):
        directory.start_round(preferred_url=None, last_url=configured_url)
        assert [directory.take_url(), directory.take_url()] == ["ws://b", configured_url]
