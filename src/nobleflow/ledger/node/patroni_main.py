"""Runs Patroni without random delays between retries. Usage: python -m nobleflow.ledger.node.patroni_main CONFIG

A request that Patroni sends while etcd's leader is dead times out after 1 s. Patroni then waits for a random time of
up to 0.8 s, which no setting changes and which made the slowest failovers exceed 3 s. The delay spreads the retries
of many clients, and each etcd member here has one.
"""

from patroni.__main__ import main
from patroni.utils import Retry

if __name__ == "__main__":
    Retry.sleeptime = property(lambda retry: retry._cur_delay)
    main()
