"""Which worker writes a stream, as its leader decides."""

from nobleflow.scheduling.handoff.state_machine import EndStream, Handoff, HandoffContext, StartEpoch

__all__ = ["EndStream", "Handoff", "HandoffContext", "StartEpoch"]
