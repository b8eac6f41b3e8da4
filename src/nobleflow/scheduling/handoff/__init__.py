"""Which worker writes a stream, as its leader decides."""

from nobleflow.scheduling.handoff.candidates import HandoffContext
from nobleflow.scheduling.handoff.standby import start_standbys
from nobleflow.scheduling.handoff.state_machine import EndStream, Handoff, StartEpoch

__all__ = ["EndStream", "Handoff", "HandoffContext", "StartEpoch", "start_standbys"]
