"""The state machine of a stream at its leader. `StreamLeader` owns it, and nothing else changes a phase.

JOURNALING has substates, which say which worker writes: see scheduling/handoff/states.py. In every other phase the
writer is closed and the handoff is PAUSED. A new leader starts in PAUSED, and repeats the events that the committed
records imply.
"""

from enum import IntEnum, auto


class Phase(IntEnum):
    PAUSED = auto()
    """The stream has no verified consumer or awaits credits, so its tokens stay at the worker and are not billed."""
    JOURNALING = auto()
    COMPLETE = auto()
    """A buffered answer has its last token, and waits for a reader that holds all of it."""
    ENDING = auto()
    SETTLING = auto()
    """END has committed, and the ledger's answer is awaited."""
    CONFIRMED = auto()
    """SETTLED waits for the next periodic check, so that those of many streams are applied together."""
    ARCHIVING = auto()
    STOPPED = auto()


class Event(IntEnum):
    CONSUMER_PRESENT = auto()
    CONSUMER_ABSENT = auto()
    ANSWER_BUFFERED = auto()
    END_PROPOSED = auto()
    END_COMMITTED = auto()
    LEDGER_ANSWERED = auto()
    SETTLED_PROPOSED = auto()
    RELEASED = auto()
    """SETTLED has committed, or this process has lost the leadership."""


TRANSITIONS: dict[tuple[Phase, Event], Phase] = {
    (Phase.PAUSED, Event.CONSUMER_PRESENT): Phase.JOURNALING,
    (Phase.JOURNALING, Event.CONSUMER_ABSENT): Phase.PAUSED,
    (Phase.PAUSED, Event.ANSWER_BUFFERED): Phase.COMPLETE,
    (Phase.JOURNALING, Event.ANSWER_BUFFERED): Phase.COMPLETE,
    (Phase.PAUSED, Event.END_PROPOSED): Phase.ENDING,
    (Phase.JOURNALING, Event.END_PROPOSED): Phase.ENDING,
    (Phase.COMPLETE, Event.END_PROPOSED): Phase.ENDING,
    (Phase.PAUSED, Event.END_COMMITTED): Phase.SETTLING,  # An earlier leader proposed it.
    (Phase.ENDING, Event.END_COMMITTED): Phase.SETTLING,
    (Phase.SETTLING, Event.LEDGER_ANSWERED): Phase.CONFIRMED,
    (Phase.CONFIRMED, Event.SETTLED_PROPOSED): Phase.ARCHIVING,
    **{(phase, Event.RELEASED): Phase.STOPPED for phase in Phase if phase is not Phase.STOPPED},
}
"""An event that has no row for the current phase is ignored."""
