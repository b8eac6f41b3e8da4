"""Reads a vocabulary independently of the product."""


def get_token_bytes(vocabulary, token_id: int) -> bytes:
    boundaries = memoryview(vocabulary.boundaries).cast("I")
    return vocabulary.data[boundaries[token_id] : boundaries[token_id + 1]]
