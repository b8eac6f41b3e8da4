"""A worker on a llama-server, fake or real, whose router is the test."""

import asyncio
from random import Random

from nobleflow.worker.agent import WorkerAgent
from nobleflow.worker.llama_back_end import LlamaBackEnd
from nobleflow.worker.llama_model import examine_model
from nobleflow.worker.llama_weights import WeightsVerifier
from tests.support.waiting import wait_until
from tests.unit.worker.support import FakeConnection, VirtualTime


def create_back_end(
    client, directory, *, is_trusted=True, model_file=None, slot_count=None, print_event=print, **options
):
    verifier = WeightsVerifier(client.url, directory, is_trusted=is_trusted)
    return LlamaBackEnd(
        client, "model", verifier, model_file=model_file, slot_count=slot_count, print_event=print_event, **options
    )


async def get_fingerprint(client, directory, model_file=None, *, is_trusted=True):
    """Each call is like a new run of the worker, with its state in `directory`."""
    model = await examine_model(client, model_file, WeightsVerifier(client.url, directory, is_trusted=is_trusted))
    return model.identity.compute_fingerprint(model.properties.context_tokens)


async def connect_worker(back_end):
    """Return the router's end of the connection. The caller cancels its `generator_task`."""
    connection = connect_generator(await back_end.create_generator())
    connection.back_end, connection.generator_task = back_end, asyncio.create_task(back_end.run_generator())
    return connection


def connect_generator(generator):
    time = VirtualTime()
    connections = []

    class Dialer:
        def dial(self, url, listener):
            connections.append(FakeConnection(url, listener, time))
            return connections[-1]

    WorkerAgent(generator, router_urls=["ws://a"], dialer=Dialer(), clock=time, timers=time, random=Random(1)).start()
    connection = connections[0].welcome(reads_preparing=True, reads_cache_reports=True)
    connection.generator = generator
    return connection


async def wait_for_answer(router, receipt, timeout_seconds=30):
    await wait_until(lambda: any(run.finish_reason for run in router.list_runs(receipt)), timeout_seconds)
    return router.list_token_ids(receipt), router.list_runs(receipt)[-1].finish_reason
