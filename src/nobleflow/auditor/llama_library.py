"""The logits of every position of one prefill, from the libllama that is installed with llama-server.

The server itself returns those of a call's last position only. See journal/audit-scoring.md.
"""

import ctypes
from collections.abc import Sequence
from ctypes import POINTER, c_bool, c_char_p, c_float, c_int, c_int8, c_int32, c_uint32, c_uint64, c_void_p
from functools import cache
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from nobleflow.network.errors import ConfigError

BATCH_TOKENS = 512

_LIBRARY_NAMES = ("libllama.so", "libllama.so.0", "libllama.dylib")
_LOG_CALLBACK = ctypes.CFUNCTYPE(None, c_int, c_char_p, c_void_p)
_discard_log_message = _LOG_CALLBACK(lambda *_: None)


class _Parameters(ctypes.Structure):
    """Holds either parameter struct of llama.h, whose layouts change between builds. Only libllama fills it.

    A struct of this size is passed in memory, where a callee ignores the excess.
    """

    _fields_ = (("n_ctx", c_uint32), ("n_batch", c_uint32), ("n_ubatch", c_uint32), ("rest", c_uint64 * 256))


class _Batch(ctypes.Structure):
    _fields_ = (
        ("n_tokens", c_int32),
        ("token", POINTER(c_int32)),
        *((name, c_void_p) for name in ("embd", "pos", "n_seq_id", "seq_id")),
        ("logits", POINTER(c_int8)),
    )


_SIGNATURES: dict[str, tuple[Any, ...]] = {
    "ggml_backend_load_all_from_path": (None, c_char_p),
    "llama_backend_init": (None,),
    "llama_log_set": (None, _LOG_CALLBACK, c_void_p),
    "llama_model_default_params": (_Parameters,),
    "llama_context_default_params": (_Parameters,),
    "llama_model_load_from_file": (c_void_p, c_char_p, _Parameters),
    "llama_init_from_model": (c_void_p, c_void_p, _Parameters),
    "llama_model_get_vocab": (c_void_p, c_void_p),
    "llama_vocab_n_tokens": (c_int32, c_void_p),
    "llama_set_n_threads": (None, c_void_p, c_int32, c_int32),
    "llama_get_memory": (c_void_p, c_void_p),
    "llama_memory_clear": (None, c_void_p, c_bool),
    "llama_decode": (c_int32, c_void_p, _Batch),
    "llama_get_logits": (POINTER(c_float), c_void_p),
    "llama_free": (None, c_void_p),
    "llama_model_free": (None, c_void_p),
}
"""The result's type, and then those of the arguments."""


@cache
def _load_library(server_program: Path) -> ctypes.CDLL:
    directory = server_program.resolve().parent
    directories = (directory, directory.parent / "lib", directory.parent / "lib64")
    paths = [path for parent in directories for name in _LIBRARY_NAMES if (path := parent / name).exists()]
    if not paths:
        raise ConfigError(f"no libllama is installed with {server_program}: use a build with shared libraries")
    try:
        library = ctypes.CDLL(str(paths[0]))
        for name, (result_type, *argument_types) in _SIGNATURES.items():
            function = getattr(library, name)
            function.restype, function.argtypes = result_type, argument_types
    except (OSError, AttributeError) as error:
        raise ConfigError(f"cannot use {paths[0]}: {error}") from error
    library.llama_log_set(_discard_log_message, None)
    library.ggml_backend_load_all_from_path(bytes(directory))
    library.llama_backend_init()
    return library


class LlamaContext:
    """A model with the cache of one sequence. Its methods block, and only one may run at a time."""

    def __init__(self, server_program: Path, model_file: Path, context_tokens: int, thread_count: int) -> None:
        library = self._library = _load_library(server_program)
        self._model = library.llama_model_load_from_file(bytes(model_file), library.llama_model_default_params())
        if not self._model:
            raise ConfigError(f"libllama cannot load {model_file=!s}")
        parameters = library.llama_context_default_params()
        parameters.n_ctx, parameters.n_batch, parameters.n_ubatch = context_tokens, BATCH_TOKENS, BATCH_TOKENS
        self._context = library.llama_init_from_model(self._model, parameters)
        if not self._context:
            library.llama_model_free(self._model)
            raise ConfigError(f"libllama has too little memory for {context_tokens=} of {model_file=!s}")
        library.llama_set_n_threads(self._context, thread_count, thread_count)
        self._vocabulary_size = library.llama_vocab_n_tokens(library.llama_model_get_vocab(self._model))

    def append_tokens(self, token_ids: Sequence[int], row_count: int) -> NDArray[np.float32]:
        """Return the logits after each of the last `row_count` tokens. They are valid until the next call."""
        count = len(token_ids)
        flags = (c_int8 * count)(*[0] * (count - row_count), *[1] * row_count)
        batch = _Batch(n_tokens=count, token=(c_int32 * count)(*token_ids), logits=flags)
        if status := self._library.llama_decode(self._context, batch):
            raise RuntimeError(f"llama_decode returned {status=} for {count} tokens")
        if not row_count:
            return np.empty((0, self._vocabulary_size), np.float32)
        return np.ctypeslib.as_array(self._library.llama_get_logits(self._context), (row_count, self._vocabulary_size))

    def erase_tokens(self) -> None:
        self._library.llama_memory_clear(self._library.llama_get_memory(self._context), True)

    def close(self) -> None:
        self._library.llama_free(self._context)
        self._library.llama_model_free(self._model)
