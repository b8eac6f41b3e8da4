"""The ranges of a segment's terms. Each generation has its own, so no term can be won in two generations."""

_TERMS_PER_GENERATION = 1 << 42
_FORCED_TERM_STEP = 1 << 32
"""The elections of one generation never reach this offset in its range."""


def get_first_term(generation: int) -> int:
    """Nobody campaigns for it: it belongs to the segment's opener, or to the leader that proposed the generation."""
    return generation * _TERMS_PER_GENERATION + 1


def is_forced_term(term: int) -> bool:
    return term % _TERMS_PER_GENERATION >= _FORCED_TERM_STEP


def get_next_forced_term(term: int, member_index: int) -> int:
    return (term // _FORCED_TERM_STEP + 1) * _FORCED_TERM_STEP + member_index


def convert_term(term: int, generation: int) -> int:
    """Return the term with which a member in `term` enters a later `generation`. A forced term stays forced."""
    return get_first_term(generation) + (term % _TERMS_PER_GENERATION - 1 if is_forced_term(term) else 0)
