"""Creates a process's moderation client from the settings."""

from pathlib import Path

from nobleflow.api.moderation.interface import Moderator
from nobleflow.network.errors import ConfigError
from nobleflow.network.files import read_text_file
from nobleflow.network.tls import create_operator_context, use_standard_tls_engine
from nobleflow.router.config import RouterConfig
from nobleflow.router.runtime.vocabulary_files import VocabularyFiles


def read_moderation_token(config: RouterConfig) -> str:
    if not (path := config.moderation_token_file):
        return ""
    try:
        token = read_text_file(Path(path)).strip()
    except (OSError, ValueError) as error:
        raise ConfigError(f"cannot read moderation_token_file={path!r}: {error}") from error
    if not (token and token.isascii() and token.isprintable()):
        raise ConfigError(f"moderation_token_file={path!r} must hold one line of printable ASCII characters")
    return token


def create_moderator(config: RouterConfig, token: str, vocabularies: VocabularyFiles) -> Moderator | None:
    if not config.moderation_url:
        return None
    from nobleflow.api.moderation.client import ModerationClient  # aiohttp delays a restart by 0.2 s.

    return ModerationClient(
        config.moderation_url,
        token=token,
        timeout_seconds=config.moderation_timeout_seconds,
        tls_context=use_standard_tls_engine(create_operator_context(config.tls_ca_file or None)),
        get_vocabularies=lambda: vocabularies.by_model,
    )
