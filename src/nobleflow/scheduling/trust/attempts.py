"""The workers that failed one stream: which to exclude, how many to try at once, and whether the prompt is at fault."""

from statistics import median_low

from nobleflow.scheduling.trust.backend_crash_limiter import MAX_HARMED_WORKERS

_MAX_PARALLEL_JOBS = 32
_MAX_PARALLEL_FAILURES = 256
"""Beyond this many failed workers the request is the likelier cause, so it is tried on one worker at a time."""
_MIN_AGREEING_WORKERS = 2
_MAX_AGREEING_WORKERS = 4
_HARMLESS_TOKEN_COUNT = 64
"""This many tokens disprove earlier reports of harm or failure. A request may fail everywhere after a few tokens."""
EMPTY_OUTPUT_VIOLATIONS = frozenset({"empty_answer", "empty_tokens"})
"""A prompt can make the model itself produce these."""


class FailedAttempts:
    __slots__ = (
        "_auditable_refusal_ids",
        "_empty_outputs",
        "_excused_worker_ids",
        "_failed_worker_ids",
        "_generator_failures",
        "_grammar_refusal_ids",
        "_harm_offset",
        "_prompt_refusals",
        "_proven_empty_count",
        "excluded_worker_ids",
        "harmed_worker_ids",
        "suspects",
    )

    def __init__(self) -> None:
        self.excluded_worker_ids: dict[str, None] = {}
        self._failed_worker_ids: set[str] = set()
        """Since the stream's last token."""
        self._prompt_refusals: dict[str, int] = {}
        """The prompt token count of each worker that called the prompt invalid."""
        self._auditable_refusal_ids: tuple[str, ...] = ()
        self._generator_failures: dict[str, int] = {}
        """The stream's offset when each of these workers answered `failed` without having written a token."""
        self.suspects: dict[str, str] = {}
        """By worker id, a failure that the prompt and the sampling can also cause on a correct worker."""
        self._empty_outputs: dict[str, str] = {}
        """By worker id, the violations since the stream's last token. Earlier ones say nothing about its end."""
        self._proven_empty_count = 0
        """The empty answers among them whose worker's previous answer was not empty. Others may always be empty."""
        self.harmed_worker_ids: dict[str, None] = {}
        """The workers that named this job when their back end crashed or blocked. A vanished one proves nothing."""
        self._grammar_refusal_ids: tuple[str, ...] = ()
        """The workers that blamed the stream's grammar after its first token. That counts as a report of harm."""
        self._excused_worker_ids: set[str] = set()
        """Those of `harmed_worker_ids` that may get the stream again."""
        self._harm_offset = 0

    @property
    def failure_count(self) -> int:
        return len(self._failed_worker_ids)

    @property
    def prompt_refusal_count(self) -> int:
        return len(self._prompt_refusals)

    @property
    def awaits_progress(self) -> bool:
        return bool(self._failed_worker_ids)

    @property
    def has_generator_failures(self) -> bool:
        return bool(self._generator_failures)

    @property
    def has_evidence(self) -> bool:
        """Whether any worker has blamed the request."""
        return bool(self._prompt_refusals or self._empty_outputs or self.harmed_worker_ids)

    @property
    def is_harm_confirmed(self) -> bool:
        return len(self.harmed_worker_ids) >= MAX_HARMED_WORKERS

    @property
    def needs_proven_worker(self) -> bool:
        """New worker ids cost nothing, so proven workers are asked first to confirm a verdict against the request."""
        blaming_count = max(self._count_empty_answers(), len(self._prompt_refusals), len(self.harmed_worker_ids))
        return blaming_count >= _MIN_AGREEING_WORKERS

    def record_failure(self, worker_id: str) -> None:
        self._failed_worker_ids.add(worker_id)
        self.exclude_worker(worker_id)

    def exclude_worker(self, worker_id: str) -> None:
        self.excluded_worker_ids[worker_id] = None

    def record_prompt_refusal(self, worker_id: str, prompt_token_count: int, *, is_auditable: bool = False) -> None:
        """`is_auditable`: the worker itself says that the prompt is malformed or too long for the model."""
        self.record_failure(worker_id)
        if is_auditable:
            self._auditable_refusal_ids += (worker_id,)
        self._prompt_refusals[worker_id] = prompt_token_count

    def record_generator_failure(self, worker_id: str, offset: int) -> None:
        self.record_failure(worker_id)
        self._generator_failures[worker_id] = offset

    def pop_generator_failures(self, max_offset: int) -> list[str]:
        worker_ids = [worker_id for worker_id, offset in self._generator_failures.items() if offset <= max_offset]
        for worker_id in worker_ids:
            del self._generator_failures[worker_id]
        return worker_ids

    def record_harm(self, worker_id: str, offset: int, *, is_excusable: bool) -> None:
        self.record_failure(worker_id)
        self.record_suspect(worker_id, "failed")
        if is_excusable and self.excuse_harm(worker_id, offset):
            return
        self.harmed_worker_ids[worker_id], self._harm_offset = None, offset
        self._excused_worker_ids.discard(worker_id)

    def record_grammar_refusal(self, worker_id: str) -> None:
        if worker_id not in self._grammar_refusal_ids:
            self._grammar_refusal_ids += (worker_id,)

    def count_grammar_refusals(self) -> int:
        """Count the reports of harm that name the grammar. The others may be any restart of a back end."""
        return sum(worker_id in self.harmed_worker_ids for worker_id in self._grammar_refusal_ids)

    def excuse_harm(self, worker_id: str, offset: int) -> bool:
        """Count a report without excluding its worker. Return False, and do nothing, for a repeated or last one."""
        if worker_id in self.harmed_worker_ids or len(self.harmed_worker_ids) + 1 >= MAX_HARMED_WORKERS:
            return False
        self.harmed_worker_ids[worker_id], self._harm_offset = None, offset
        self._excused_worker_ids.add(worker_id)
        return True

    def record_suspect(self, worker_id: str, cause: str, *, is_proven: bool = False) -> None:
        self.suspects[worker_id] = cause
        self._proven_empty_count += is_proven and cause == "empty_answer" and worker_id not in self._empty_outputs
        if cause in EMPTY_OUTPUT_VIOLATIONS:
            self._empty_outputs[worker_id] = cause

    def count_empty_outputs(self) -> int:
        return len(self._empty_outputs)

    def is_empty_output_confirmed(self, *, is_search_exhausted: bool) -> bool:
        """Few prompts yield only control tokens, and those are paid for, so far more workers must agree on them.

        So must workers that are not proven, while others are free.
        """
        empty_answer_count = self._count_empty_answers() if is_search_exhausted else self._proven_empty_count
        is_answer_empty = is_request_at_fault(empty_answer_count, is_search_exhausted=is_search_exhausted)
        return is_answer_empty or self.count_empty_outputs() >= _MAX_PARALLEL_JOBS

    def _count_empty_answers(self) -> int:
        return len(self._list_empty_answer_worker_ids())

    def _list_empty_answer_worker_ids(self) -> list[str]:
        return [worker_id for worker_id, cause in self._empty_outputs.items() if cause == "empty_answer"]

    def record_progress(self, offset: int, *, is_writer_proven: bool) -> dict[str, str]:
        """The stream has a new token. Return the cause of the quarantine for each worker whose refusal that disproves.

        Two refusals outweigh one worker's tokens, or a worker that accepts any prompt could get others quarantined.
        So do two empty answers, which must be of proven workers if the token's writer is proven. Those are asked
        first, so text that appears only after many samples makes no worker a suspect.
        """
        if offset >= self._harm_offset + _HARMLESS_TOKEN_COUNT:
            self.harmed_worker_ids.clear()
        causes = dict.fromkeys(self.pop_generator_failures(offset - _HARMLESS_TOKEN_COUNT), "failed")
        if len(self._prompt_refusals) == 1:
            causes |= dict.fromkeys(self._prompt_refusals, "false_refusal")
        agreeing_count = self._proven_empty_count if is_writer_proven else self._count_empty_answers()
        if agreeing_count >= _MIN_AGREEING_WORKERS:
            for worker_id in self._list_empty_answer_worker_ids():
                del self.suspects[worker_id]
        self._proven_empty_count = 0
        for failures in (self._failed_worker_ids, self._prompt_refusals, self._empty_outputs):
            failures.clear()
        return causes

    def list_refusing_workers(self) -> tuple[str, ...]:
        return tuple(worker_id for worker_id in self._prompt_refusals if worker_id in self._auditable_refusal_ids)

    def list_lasting_exclusions(self) -> list[str]:
        harmed_ids = (id_ for id_ in self.harmed_worker_ids if id_ not in self._excused_worker_ids)
        return [*self._prompt_refusals, *harmed_ids]

    def clear_exclusions(self) -> bool:
        """No other worker is free, and a correct one can fail once. Return whether any may now be tried again."""
        kept_ids = dict.fromkeys(self.list_lasting_exclusions())
        has_exclusions = len(self.excluded_worker_ids) > len(kept_ids)
        self.excluded_worker_ids = kept_ids
        return has_exclusions

    def count_parallel_jobs(self) -> int:
        """Return how many workers to try at once. Rounds that all fail have 1, 1, 3, 9, 27 and then 32.

        A report of harm adds none.
        """
        if self.failure_count > _MAX_PARALLEL_FAILURES:
            return 1
        failure_count = self.failure_count - sum(id_ in self._failed_worker_ids for id_ in self.harmed_worker_ids)
        return max(1, min(2 * failure_count - 1, _MAX_PARALLEL_JOBS - self._count_empty_answers()))

    def get_prompt_token_count(self) -> int:
        return median_low(self._prompt_refusals.values() or [0])


def is_request_at_fault(worker_count: int, *, is_search_exhausted: bool) -> bool:
    """Two workers that agree suffice if no other is free. Otherwise more are asked, because two may collude."""
    return worker_count >= (_MIN_AGREEING_WORKERS if is_search_exhausted else _MAX_AGREEING_WORKERS)
