# Where the time goes at the peak

## The question
At the full size of `game-release-with-router-crash`, how far are a first token, an answer and each kind of stall from their limits, which phase holds the
difference, and what do the machines do meanwhile? [The first runs on 16 routers](peak-on-16-routers.md) gave totals only, and a killed router's load
did not fit through one machine's network.

One 32-core machine cannot answer that, because the routers alone need 64 cores. The smallest cluster that does has 16 machines of eight cores, each with
a router and its load, one of four cores with half of the killed router's load, and three of four cores for the ledger.
