"""Loads the models' vocabularies, and keeps a copy of each in the data directory for the streams that outlive it."""

import logging
import threading
from collections.abc import Iterable, Mapping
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
    """Implements VocabularyStorage. Only the constructor and `write_vocabularies` wait for the disk."""

    def __init__(self, by_model: Mapping[str, Vocabulary], directory: Path) -> None:
        self.by_model = by_model
        self.saved: dict[bytes, Vocabulary] = {}
        self._directory = directory
        self._writer: threading.Thread | None = None
        for path in directory.glob("*"):
            try:
                vocabulary = msgspec.msgpack.decode(path.read_bytes(), type=Vocabulary)
                if vocabulary.digest.hex() == path.name:
                    self.saved[vocabulary.digest] = vocabulary
            except (FileNotFoundError, ValueError):
                continue
            except OSError as error:  # The file may be intact, and the only copy.
                error.filename = str(path)
                raise
        self.write_vocabularies(by_model.values())

    def write_vocabularies(self, vocabularies: Iterable[Vocabulary]) -> None:
        for vocabulary in vocabularies:
            if vocabulary.digest not in self.saved:
                self._write_file(vocabulary)

    def save_vocabulary(self, vocabulary: Vocabulary) -> None:
        if self._writer is None or not self._writer.is_alive():
            self._writer = threading.Thread(target=self._write_file, args=[vocabulary], daemon=True)
            self._writer.start()

    def _write_file(self, vocabulary: Vocabulary) -> None:
        try:
            self._directory.mkdir(parents=True, exist_ok=True)
            replace_file(self._directory / vocabulary.digest.hex(), msgspec.msgpack.encode(vocabulary))
            self.saved[vocabulary.digest] = vocabulary
        except OSError as error:
            logger.warning("vocabulary not saved", extra={"reason": str(error)})
