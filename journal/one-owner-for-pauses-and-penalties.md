# One owner for pauses, and one for penalties

**The problem.** A review of 0.4.0 found five places that handled a pause of the process, each with its own threshold, and eight files that took part in a
worker's penalties. [One bug](bugs/slow-routers-interrupt-streams.md) showed the cost: of two paths to a quarantine for `no_progress`, only one asked whether the
router was slow.

## Pauses

`protocol/pauses.py` measures them, and `protocol/timeouts.py` has every threshold. The core, `OwnHealth` and the readers' registry each stored the time of the same
check, and now use one `PauseDetector`. No value changed, with one exception of no practical effect: `OwnHealth` used to see no stall before the first check.

At first, three components still measured their own intervals, and capped them: the journal's `RunningClock` at 0.1 s, a search for a worker at 0.25 s, and the
replacement of a segment's member at 0.5 s. The last two now read `PauseDetector.measure_waited_seconds`, with a cap of 0.25 s. That time also advances
between two checks, so a search that starts just after a stall is charged nothing of it.

One cap of 0.1 s for all three failed: a router whose iterations took 0.2 s then missed the limit of 15 s for an interruption. So the journal keeps its
`RunningClock`, in the same module. The congestion monitor infers a stall from the age of peers' frames, which is another measurement.

## Penalties

`scheduling/trust/` has the evidence of one stream (`attempts.py`), what a process remembers of a worker (`history.py`), the crash limiter, and two deciding modules:

- `Penalties` has one method for each kind of evidence. Starting a quarantine is private to it.
- `decide_verdict` says that a prompt is invalid or an answer empty. `Handoff` used to do that in two methods, and repeat a part in a third. They differed only in
  how long the search had failed, which is now the parameter `SearchStage`.

A leader still withholds the report of a timeout when it was slow itself, because the registry cannot know that. The permits for long prompts stay in `workers/`:
they limit concurrency, and only read and feed the crash limiter.

## How the behaviour was compared

A SHA-256 digest covered the time, receiver and bytes of every frame between routers, and the time, receiver and type of every frame to a worker. It was taken before and
after each refactoring for 24 seeds of the cluster simulator: `workers` 0 to 13, `faults` 0 to 7, and `lasting` 0 and 1. Both times, 23 digests were equal.
The digest of `workers` 13 differs between two runs of the same code, so only its counts were compared. The reason was not found.

## Cost

The review expected 180 fewer lines. In the source, the pauses deleted 110 lines and added 155, and the penalties deleted 111 and added 236.
There was little duplicate logic, and the new modules need imports, signatures and documentation.
