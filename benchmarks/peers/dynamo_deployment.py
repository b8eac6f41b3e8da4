"""A Dynamo deployment on loopback: etcd, a model directory, frontends and worker processes."""

import json
from collections.abc import Mapping, Sequence

from benchmarks.peers.processes import TOOLS_DIRECTORY, ProcessGroup
from nobleflow.localcluster import Node
from nobleflow.protocol.generation import SIMULATED_MODEL
from nobleflow.protocol.simulated_model import WORD_TOKEN_COUNT

_PYTHON = TOOLS_DIRECTORY / "dynamo" / "bin" / "python"
MIGRATION_LIMIT = 100


class DynamoDeployment:
    def __init__(self, processes: ProcessGroup) -> None:
        self._processes = processes
        self._model_directory = processes.directory / "model"
        self._etcd_port = processes.ports.allocate_ports(2)
        self._environment = {
            "ETCD_ENDPOINTS": f"http://127.0.0.1:{self._etcd_port}",
            "DYN_TCP_RPC_HOST": "127.0.0.1",
            "DYN_TCP_RESPONSE_STREAM_HOST": "127.0.0.1",
            "DYN_EVENT_PLANE_HOST": "127.0.0.1",
            "DYN_SYSTEM_HOST": "127.0.0.1",
            "DYN_LOG": "error",
            "HF_HUB_OFFLINE": 1,
            "HOME": processes.directory,
            "OPENBLAS_NUM_THREADS": 1,
        }

    async def start_discovery(self, cpus: Sequence[int]) -> None:
        self._write_model()
        client_url = self._environment["ETCD_ENDPOINTS"]
        command = [
            TOOLS_DIRECTORY / "conda" / "bin" / "etcd",
            f"--data-dir={self._processes.directory / 'etcd'}",
            f"--listen-client-urls={client_url}",
            f"--advertise-client-urls={client_url}",
            f"--listen-peer-urls=http://127.0.0.1:{self._etcd_port + 1}",
        ]
        self._processes.start_process("etcd", command, cpus)
        await self._processes.wait_for_port(self._etcd_port)

    def start_frontend(
        self, port: int, cpus: Sequence[int], arguments: Sequence[str] = (), environment: Mapping[str, object] = {}
    ) -> Node:
        command = [_PYTHON, "-m", "dynamo.frontend", "--http-host=127.0.0.1", f"--http-port={port}", *arguments]
        command.append(f"--migration-limit={MIGRATION_LIMIT}")
        return self._processes.start_process(f"frontend-{port}", command, cpus, {**self._environment, **environment})

    def start_workers(self, name: str, module: str, arguments: Sequence[object], cpus: Sequence[int]) -> Node:
        """Run `module` of this package with the model directory as its first argument."""
        command = [_PYTHON, "-m", f"benchmarks.peers.{module}", self._model_directory, *arguments]
        # Hundreds of workers share this machine. The lease is the shortest that etcd grants by default.
        limits = dict.fromkeys(["DYN_RUNTIME_NUM_WORKER_THREADS", "DYN_COMPUTE_THREADS"], 1)
        limits["ETCD_LEASE_TTL"] = 2
        return self._processes.start_process(name, command, cpus, {**self._environment, **limits})

    def _write_model(self) -> None:
        """Write a word-level tokenizer in which token N is `tN`. It is cheaper to run than that of a real model."""
        vocabulary = {f"t{token_id}": token_id for token_id in range(WORD_TOKEN_COUNT)} | {"<eos>": WORD_TOKEN_COUNT}
        files = {
            "tokenizer.json": {
                "version": "1.0",
                "added_tokens": [],
                "pre_tokenizer": {"type": "WhitespaceSplit"},
                "model": {"type": "WordLevel", "vocab": vocabulary, "unk_token": "t0"},
            },
            "tokenizer_config.json": {
                "eos_token": "<eos>",
                "chat_template": "{% for message in messages %}{{ message['content'] }} {% endfor %}",
            },
            "config.json": {
                "architectures": ["LlamaForCausalLM"],
                "model_type": "llama",
                "eos_token_id": WORD_TOKEN_COUNT,
                "max_position_embeddings": SIMULATED_MODEL.context_tokens,
                "vocab_size": len(vocabulary),
            },
        }
        self._model_directory.mkdir()
        for name, document in files.items():
            (self._model_directory / name).write_text(json.dumps(document))
