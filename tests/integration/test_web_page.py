"""The web page in Chromium, on a real cluster with the control endpoint of `nobleflow dev`."""

import itertools
from urllib.parse import urlencode

from nobleflow.client import AsyncClient
from nobleflow.localcluster import LocalCluster
from nobleflow.localcluster.control import serve_control
from tests.javascript import run_script


async def test_page_attributes_each_part_to_its_worker_through_faults(cluster: LocalCluster) -> None:
    async with serve_control(cluster) as control_url:
        settings = {
            "api_key": cluster.api_key,
            "admin_token": cluster.admin_token,
            "control_url": control_url,
            "routers": ",".join(cluster.router_urls),
        }
        [page] = await run_script(
            "browser.js",
            scenario="faults",
            url=f"{cluster.router_urls[0]}/#{urlencode(settings)}",
            buttons=["Pause worker", "Kill router"],
            tokens_between_faults=10,
        )
    async with AsyncClient(cluster.router_urls, cluster.api_key) as client:
        texts = [text async for tokens in client.resume_stream(page["receipt"]) for text in tokens.texts]
        assignments = await client.get_assignments(page["receipt"])
    boundaries = [assignment.start_offset for assignment in assignments] + [len(texts)]
    assert page["parts"] == ["".join(texts[start:end]) for start, end in itertools.pairwise(boundaries)]
    assert page["worker_ids"] == [assignment.worker_id for assignment in assignments]
    assert len(assignments) >= 2
    assert page["router_change_count"] >= 1
    assert page["charge"] == "Charged 400 credits of 400 reserved"
