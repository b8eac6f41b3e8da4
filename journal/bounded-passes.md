# Every pass is bounded, and waiting costs nothing

**The problem.** Two collapses of 0.6.0 came from loops over all streams or all searches, each in one pass of the event loop. One was caused by
streams without a reader, and the other by a short outage of the workers' network.
