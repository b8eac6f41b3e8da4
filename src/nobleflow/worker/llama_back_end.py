"""Supplies a generator for each run of a llama-server, and notices when that run ends."""

import asyncio
import contextlib
from collections.abc import Callable, Sequence
from pathlib import Path

from nobleflow.protocol.generation import ModelProbe, encode_tool_prompts
from nobleflow.protocol.worker import MAX_SLOTS, ServedModel
from nobleflow.worker.interface import UNVERIFIED_FINGERPRINT, BackEndUnavailableError, WorkerError
from nobleflow.worker.llama import LlamaGenerator
from nobleflow.worker.llama_client import (
    SHARED_CONTEXT_ADVICE,
    LlamaClient,
    LlamaServerError,
    LlamaUnavailableError,
    SharedContextError,
)
from nobleflow.worker.llama_model import examine_model, find_prompt_difference
from nobleflow.worker.llama_probe import find_probe_difference
from nobleflow.worker.llama_process import ServerConfiguration
from nobleflow.worker.llama_startup import create_llama_generator
from nobleflow.worker.llama_weights import INSPECTION_ADVICE, TRUST_ADVICE, WeightsVerifier
from nobleflow.worker.status import ContextLimited, Event, Probing, SlotsLimited

SERVER_CHECK_INTERVAL_SECONDS = 0.5
HANG_TIMEOUT_SECONDS = 30.0
_HANG_PREDICTION_FACTOR = 10
"""A step gets this multiple of its predicted duration, in addition to HANG_TIMEOUT_SECONDS."""

PassedProbe = tuple[str, ModelProbe, ServerConfiguration]
"""The first item is the model's fingerprint."""


class ModelMismatchError(WorkerError):
    """The server is not known to compute what an entry of the routers' `models` describes."""


class LlamaBackEnd:
    """Implements BackEnd."""

    def __init__(
        self,
        client: LlamaClient,
        model: str,
        verifier: WeightsVerifier,
        *,
        model_file: Path | None,
        slot_count: int | None,
        cache_byte_count: int | None = None,
        print_event: Callable[[Event], None],
        passed_probes: list[PassedProbe] | None = None,
    ) -> None:
        """Back ends that share `passed_probes` do not repeat each other's probes."""
        self._passed_probes = [] if passed_probes is None else passed_probes
        self._verifier = verifier
        self._client = client
        self._model = model
        self._model_file = model_file
        self._slot_count = slot_count
        self._cache_byte_count = cache_byte_count
        self._print_event = print_event
        self._answered_check_count = 0
        self._adopted_models: list[ServedModel] = []
        """The entry that the last generator was adapted to. Asking again could wait for a router that is down."""

    async def create_generator(self) -> LlamaGenerator:
        """A restarted server may have another model or other options, so it is examined anew."""
        loaded_model = self._loaded_model = await examine_model(self._client, self._model_file, self._verifier)
        self._properties = loaded_model.properties
        self._generator = await create_llama_generator(
            self._client,
            loaded_model,
            self._model,
            UNVERIFIED_FINGERPRINT,  # The routers refuse it, and send the entry with the probe.
            slot_count=self._slot_count,
            cache_byte_count=self._cache_byte_count,
            print_event=self._print_event,
        )
        self._print_slot_limit()
        with contextlib.suppress(ModelMismatchError):  # The routers' entry may have changed with the server.
            await self.adapt_generator(self._adopted_models)
        return self._generator

    def _print_slot_limit(self) -> None:
        profile, total_slots = self._generator.profile, self._properties.total_slots
        if profile.slot_count < (self._slot_count or min(total_slots, MAX_SLOTS)):
            self._print_event(SlotsLimited(total_slots, profile.slot_count, profile.extra_sequence_count))

    async def run_generator(self) -> None:
        try:
            await self._watch_generator()
        except* LlamaUnavailableError:
            self._generator.report_crash()
            raise
        except* SharedContextError as errors:
            if self._generator.profile.slot_count + self._generator.profile.extra_sequence_count == 1:
                raise LlamaServerError(SHARED_CONTEXT_ADVICE) from errors
            self._slot_count = 1
            self._print_event(SlotsLimited(self._properties.total_slots))
            raise

    async def _watch_generator(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._generator.run())
            tasks.create_task(self._detect_hang())
            # Without this, an idle worker would offer slots that it cannot serve.
            while await self._client.get_properties() == self._properties:
                self._answered_check_count += 1
                if file := self._loaded_model.file_watcher.find_changed_file(may_reload=self._client.has_seen_sleep):
                    raise BackEndUnavailableError(f"model_file={file} has changed")
                await asyncio.sleep(SERVER_CHECK_INTERVAL_SECONDS)
            raise LlamaUnavailableError("llama-server has restarted with other options")

    async def _detect_hang(self) -> None:
        """Raise if the running step, or else the request for the properties, gets no answer.

        It counts its own intervals, so a suspension of this process or its machine is not a timeout.
        """
        generator, previous_progress, waited_seconds = self._generator, None, 0.0
        while waited_seconds < HANG_TIMEOUT_SECONDS + _HANG_PREDICTION_FACTOR * generator.predicted_step_seconds:
            await asyncio.sleep(SERVER_CHECK_INTERVAL_SECONDS)
            progress = generator.step_count, 0 if generator.predicted_step_seconds else self._answered_check_count
            waited_seconds = waited_seconds + SERVER_CHECK_INTERVAL_SECONDS if progress == previous_progress else 0.0
            previous_progress = progress
        raise LlamaUnavailableError(f"llama-server has not answered for {waited_seconds:.0f} s")

    async def adapt_generator(self, models: Sequence[ServedModel]) -> bool:
        """Routers may differ while their entries change, so `models` may have several of one name."""
        fingerprint = self._generator.profile.model_fingerprint
        models = [model for model in models if model.name == self._model and model.fingerprint != fingerprint]
        if not models:
            return False
        model = min(models, key=lambda model: (bool(self._list_differences(model)), _get_probe(model) is None))
        if differences := self._list_differences(model):
            raise ModelMismatchError(
                f"the routers refuse this fingerprint of model={model.name!r}: {'; '.join(differences)}"
            )
        await self._verify_server(model)
        self._generator.limit_context(model.context_tokens, model.fingerprint)
        self._adopted_models = [model]
        if self._generator.profile.extra_sequence_count:
            self._print_slot_limit()
        elif model.context_tokens < self._properties.context_tokens:
            self._print_event(ContextLimited(model.context_tokens, self._properties.context_tokens))
        return True

    def _list_differences(self, model: ServedModel) -> list[str]:
        identity = self._loaded_model.identity
        if self._loaded_model.has_hidden_options and model.fingerprint_parts:
            identity = identity.assume_options(model.fingerprint_parts)
        return identity.list_differences(model, self._properties.context_tokens)

    async def _verify_server(self, model: ServedModel) -> None:
        """Inspection or the volunteer's word can replace a missing probe, but cannot overrule a failed one."""
        uncertainty = self._loaded_model.uncertainty
        if parts := model.fingerprint_parts:
            # With other `tool_prompts`, the routers send this worker no tools.
            serves_tools = encode_tool_prompts(parts.tool_prompts) in self._generator.profile.capabilities
            if cause := await find_prompt_difference(self._client, self._properties, parts, serves_tools=serves_tools):
                raise ModelMismatchError(cause)
        if probe := _get_probe(model):
            process = self._loaded_model.process
            configuration = process.describe_configuration() if process and not uncertainty else None
            # The fingerprint covers the model's files. A probe can outlast a stream's wait for this worker.
            if configuration and any(
                (fingerprint, passed_probe) == (model.fingerprint, probe) and earlier_run.covers_run(configuration)
                for fingerprint, passed_probe, earlier_run in self._passed_probes
            ):
                return
            self._print_event(Probing(uncertainty or "its build and its hardware may differ"))
            adapters = self._loaded_model.adapters
            if difference := await find_probe_difference(self._client, adapters, probe, is_inspected=not uncertainty):
                options = list(model.fingerprint_parts.model_options) if model.fingerprint_parts else []
                raise ModelMismatchError(
                    f"llama-server does not compute model={model.name!r} as the reference server does: {difference}. "
                    "Restart it with the reference's RoPE options, control vectors, --override-kv and cache types, "
                    f"which are {options=}. If it has them, "
                    + (INSPECTION_ADVICE if uncertainty else "use the reference's build of llama.cpp")
                )
            if configuration:
                self._passed_probes.append((model.fingerprint, probe, configuration))
        elif uncertainty and not self._verifier.is_trusted:
            raise ModelMismatchError(
                f"{uncertainty}, and the routers' entry of model={model.name!r} has no probe. Ask the operator to "
                f"repeat `nobleflow fingerprint` with release 0.6.0 or later, or {INSPECTION_ADVICE}, or {TRUST_ADVICE}"
            )


def _get_probe(model: ServedModel) -> ModelProbe | None:
    return model.fingerprint_parts.probe if model.fingerprint_parts else None
