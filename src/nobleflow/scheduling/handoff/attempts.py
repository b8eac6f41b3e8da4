"""The workers that failed one stream: which to exclude, how many to try at once, and whether the prompt is at fault."""

from statistics import median_low

_MAX_PARALLEL_JOBS = 32
_MAX_PARALLEL_FAILURES = 256
"""Beyond this many failed workers the request is the likelier cause, so it is tried on one worker at a time."""
_MIN_PROMPT_REFUSALS = 2
_MAX_PROMPT_REFUSALS = 4


class FailedAttempts:
    __slots__ = ("_failed_worker_ids", "_prompt_refusals", "empty_answer_worker_id", "excluded_worker_ids")

    def __init__(self) -> None:
        self.excluded_worker_ids: dict[str, None] = {}
        self._failed_worker_ids: set[str] = set()
        """Since the stream's last token."""
        self._prompt_refusals: dict[str, int] = {}
        """The prompt token count of each worker that called the prompt invalid."""
        self.empty_answer_worker_id: str | None = None
        """It ended the answer before the first token, which another worker must confirm."""

    @property
    def failure_count(self) -> int:
        return len(self._failed_worker_ids)

    @property
    def prompt_refusal_count(self) -> int:
        return len(self._prompt_refusals)

    @property
    def awaits_progress(self) -> bool:
        return bool(self._failed_worker_ids or self.empty_answer_worker_id)

    def record_failure(self, worker_id: str) -> None:
        self._failed_worker_ids.add(worker_id)
        self.exclude_worker(worker_id)

    def exclude_worker(self, worker_id: str) -> None:
        self.excluded_worker_ids[worker_id] = None

    def record_prompt_refusal(self, worker_id: str, prompt_token_count: int) -> None:
        self.record_failure(worker_id)
        self._prompt_refusals[worker_id] = prompt_token_count

    def record_empty_answer(self, worker_id: str) -> bool:
        """Return whether it confirms that of another worker."""
        is_confirmed = self.empty_answer_worker_id is not None
        self.empty_answer_worker_id = self.empty_answer_worker_id or worker_id
        return is_confirmed

    def record_progress(self) -> str | None:
        """The stream has a new token. Return the worker whose refusal of the prompt that disproves, if any.

        Two refusals outweigh one worker's tokens, or a worker that accepts any prompt could get others quarantined.
        """
        refusing_worker_ids = [*self._prompt_refusals, *filter(None, [self.empty_answer_worker_id])]
        self.empty_answer_worker_id = None
        self._failed_worker_ids.clear()
        self._prompt_refusals.clear()
        return refusing_worker_ids[0] if len(refusing_worker_ids) == 1 else None

    def clear_exclusions(self) -> bool:
        """No other worker is free, and a correct one can fail once. Return whether any may now be tried again."""
        has_exclusions = len(self.excluded_worker_ids) > len(self._prompt_refusals)
        self.excluded_worker_ids = dict.fromkeys(self._prompt_refusals)
        return has_exclusions

    def count_parallel_jobs(self) -> int:
        """Return how many workers to try at once. Rounds that all fail have 1, 1, 3, 9, 27 and then 32."""
        if self.failure_count > _MAX_PARALLEL_FAILURES:
            return 1
        return min(max(1, 2 * self.failure_count - 1), _MAX_PARALLEL_JOBS)

    def is_prompt_invalid(self, *, is_search_exhausted: bool) -> bool:
        """Two refusals suffice if no other worker is free. Otherwise more are asked, because two may collude."""
        return self.prompt_refusal_count >= (_MIN_PROMPT_REFUSALS if is_search_exhausted else _MAX_PROMPT_REFUSALS)

    def get_prompt_token_count(self) -> int:
        return median_low(self._prompt_refusals.values())
