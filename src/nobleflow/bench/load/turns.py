"""Starts each turn of a conversation after its predecessor, with the earlier turns in its prompt."""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field

from nobleflow.bench.load.prompts import PromptMessage, build_answer, build_prompt
from nobleflow.bench.schedule import RequestPlan


@dataclass(slots=True)
class _Conversation:
    messages: list[PromptMessage]
    has_open_turn: bool = True
    waiting_plans: deque[RequestPlan] = field(default_factory=deque)


class TurnSequencer:
    def __init__(
        self,
        workload_seed: int,
        duration_seconds: float,
        start_client: Callable[[RequestPlan, list[PromptMessage]], None],
    ) -> None:
        self._workload_seed = workload_seed
        self._duration_seconds = duration_seconds
        self._start_client = start_client
        self._conversations: dict[int, _Conversation] = {}
        """Those whose last turn has not started."""

    def start_turn(self, plan: RequestPlan) -> None:
        conversation = self._conversations.get(plan.conversation_index)
        if conversation is not None and conversation.has_open_turn:
            conversation.waiting_plans.append(plan)
            return
        messages = build_prompt(self._workload_seed, plan, conversation.messages if conversation else [])
        if plan.has_next_turn:
            waiting_plans = conversation.waiting_plans if conversation else deque()
            self._conversations[plan.conversation_index] = _Conversation(messages, waiting_plans=waiting_plans)
        elif conversation is not None:
            del self._conversations[plan.conversation_index]
        self._start_client(plan, messages)

    def end_turn(self, plan: RequestPlan, delivered_ids: bytes, now: float) -> None:
        """`plan` has a next turn. One that waits starts now, unless the time for arrivals is over."""
        conversation = self._conversations[plan.conversation_index]
        conversation.messages = [*conversation.messages, build_answer(self._workload_seed, plan, delivered_ids)]
        conversation.has_open_turn = False
        if conversation.waiting_plans and now < self._duration_seconds:
            self.start_turn(conversation.waiting_plans.popleft()._replace(arrival_time=now))
