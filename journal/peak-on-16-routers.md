# The peak on 16 routers

## The question
Do 16 routers of four processes carry the whole of `game-release-with-router-crash` at scale 1, with TLS and the replicated ledger? If not,
which limit comes first: the routers' cores, the load generator, the packets between machines, or the ledger?

One 32-core machine cannot answer that. The routers alone need 64 cores, and their load as many. It holds 16 processes at this density, so it shows
neither the traffic among 64 processes nor machines of unequal speed, and [both have decided earlier runs](scale-runs.md).

The smallest cluster that answers it has 16 machines of eight cores, each with one router and its share of the load, and three for the ledger.
Those get eight cores too, because the [mirrored ledger](ledger-mirror.md) fell behind in one of four runs on four.
