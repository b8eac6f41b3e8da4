"""The vocabularies that a router saves in its data directory."""

import errno
from pathlib import Path
from unittest.mock import Mock

import pytest

from nobleflow.router.runtime.vocabulary_files import VocabularyFiles


def test_startup_skips_a_corrupt_vocabulary_but_raises_a_read_error(tmp_path, monkeypatch):
    (tmp_path / "00").write_bytes(b"corrupt")
    assert VocabularyFiles({}, tmp_path).saved == {}

    monkeypatch.setattr(Path, "read_bytes", Mock(side_effect=OSError(errno.EIO, "Input/output error")))
    with pytest.raises(OSError, match=r"Input/output error: .*/00"):
        VocabularyFiles({}, tmp_path)
