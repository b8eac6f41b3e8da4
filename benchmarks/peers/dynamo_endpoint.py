"""Registers a request handler as one Dynamo worker. It runs in Dynamo's virtual environment."""

import asyncio
from collections.abc import AsyncIterator, Callable
from typing import Any

from dynamo.llm import ModelInput, ModelType, WorkerType, register_model
from dynamo.runtime import DistributedRuntime, Endpoint

from nobleflow.protocol.generation import SIMULATED_MODEL

Message = dict[str, Any]


async def start_endpoint(model_directory: str, handler: Callable[[Message], AsyncIterator[Message]]) -> Endpoint:
    runtime = DistributedRuntime(asyncio.get_running_loop(), "etcd", "tcp")
    endpoint = runtime.endpoint("dynamo.backend.generate")
    await register_model(
        ModelInput.Tokens,
        ModelType.Chat,
        endpoint,
        model_directory,
        SIMULATED_MODEL.name,
        worker_type=WorkerType.Aggregated,
    )
    # The future is already running on Dynamo's threads.
    endpoint.serve_endpoint(handler)
    print("ready", flush=True)
    return endpoint
