"""Loads the models' vocabularies, and keeps a copy of each in the data directory for the streams that outlive it."""

import logging
from collections.abc import Iterable
from pathlib import Path

import msgspec

from nobleflow.network.errors import ConfigError
from nobleflow.network.files import replace_file
from nobleflow.protocol.generation import SIMULATED_MODEL, ModelConfig
from nobleflow.protocol.simulated_model import get_simulated_vocabulary
from nobleflow.protocol.vocabulary import Vocabulary, parse_vocabulary_file

logger = logging.getLogger(__name__)


def read_model_vocabulary(model: ModelConfig) -> Vocabulary:
    if not model.vocabulary_file:
        if model.fingerprint == SIMULATED_MODEL.fingerprint:
            return get_simulated_vocabulary()
        raise ConfigError(f"model={model.name!r} needs a vocabulary_file; `nobleflow fingerprint` exports it")
    try:
        return parse_vocabulary_file(Path(model.vocabulary_file).read_bytes(), model.fingerprint)
    except (OSError, ValueError) as error:
        raise ConfigError(f"cannot use vocabulary_file={model.vocabulary_file!r}: {error}") from error


class VocabularyFiles:
    """Implements VocabularyStorage."""

    def __init__(self, models: Iterable[ModelConfig], directory: Path) -> None:
        self.by_model = {model.name: read_model_vocabulary(model) for model in models}
        self._directory = directory
        for vocabulary in self.by_model.values():
            if self.read_vocabulary(vocabulary.digest) is None:
                self.save_vocabulary(vocabulary)

    def read_vocabulary(self, digest: bytes) -> Vocabulary | None:
        try:
            vocabulary = msgspec.msgpack.decode((self._directory / digest.hex()).read_bytes(), type=Vocabulary)
        except (OSError, ValueError):
            return None
        return vocabulary if vocabulary.digest == digest else None

    def save_vocabulary(self, vocabulary: Vocabulary) -> None:
        try:
            self._directory.mkdir(parents=True, exist_ok=True)
            replace_file(self._directory / vocabulary.digest.hex(), msgspec.msgpack.encode(vocabulary))
        except OSError as error:
            logger.warning("vocabulary not saved", extra={"reason": str(error)})
