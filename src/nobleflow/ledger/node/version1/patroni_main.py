"""Runs Patroni with the ledger's guards. Usage: python -m nobleflow.ledger.node.version1.patroni_main CONFIG"""

from patroni.__main__ import main
from patroni.utils import Retry

if __name__ == "__main__":
    # Patroni imports this module again in the process that starts PostgreSQL, which needs no guards.
    from nobleflow.ledger.node.version1.patroni_guards import install_guards

    install_guards()
    # A request that is sent while etcd's leader is dead times out after 1 s. Patroni then waits for a random time of
    # up to 0.8 s, which no setting changes and which made the slowest failovers exceed 3 s. The delay spreads the
    # retries of many clients, and each etcd member here has one.
    Retry.sleeptime = property(lambda retry: retry._cur_delay)
    main()
