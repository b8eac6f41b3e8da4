"""Answers stay readable when the routers that knew their model are retired."""

import json

from tests.support.integration.commands import run_json_command
from tests.support.integration.probe import ProbeFactory

NEW_MODEL_CONFIG = """
[[models]]
name = "new"
fingerprint = "new"
context_tokens = 4096
vocabulary_file = "{vocabulary_file}"
"""


async def test_routers_with_a_new_model_render_the_answers_of_retired_routers(start_probe: ProbeFactory, tmp_path):
    probe = await start_probe(worker_count=1, router_options={"segment_duration_seconds": 1})
    cluster, old_routers = probe.cluster, probe.cluster.routers.copy()
    stream = probe.create_stream(20)
    await stream.wait_for_end()
    await probe.wait_for_segment_phase(stream, "closed")
    await cluster.kill(cluster.workers)
    vocabulary_file, config_file = tmp_path / "vocabulary.json", tmp_path / "router.toml"
    vocabulary_file.write_text(json.dumps({"model_fingerprint": "new", "tokens": ["eA=="]}), encoding="utf-16")
    config_file.write_text(NEW_MODEL_CONFIG.format(vocabulary_file=vocabulary_file))
    cluster.config.router_options.update(simulate=[], config=config_file)
    new_routers = [await cluster.add_router() for _ in old_routers]

    await cluster.kill(old_routers[:2])
    for router in old_routers:
        await run_json_command(cluster, "drain", router.node_id, "--force")
    await cluster.kill(new_routers)
    await cluster.restart(new_routers[0])

    await probe.verify_replay(stream, new_routers[:1])
