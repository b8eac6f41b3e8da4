"""Slows the ledger of a simulated cluster for 30 s, and prints the rates during and after that.

    python -m benchmarks.ledger_overload --capacity 0.5

See journal/ledger-overload.md.
"""

import argparse
import logging

from tests.simulation.cluster.slow_ledger import run_load


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--capacity", type=float, default=10, help="as a multiple of what the load needs")
    parser.add_argument("--commit-seconds", type=float, default=0.02)
    parser.add_argument("--network-delay-seconds", type=float, default=0.001)
    parser.add_argument("--callers", choices=["native", "benchmark", "sdk"], default="benchmark")
    parser.add_argument("--routers", type=int, default=3)
    parser.add_argument("--rate", type=float, default=42, help="requests per second and router")
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    logging.disable()
    rate = options.rate * options.routers
    fault = {
        "operations_per_second": 2 * rate * options.capacity,
        "commit_seconds": options.commit_seconds,
        "network_delay_seconds": options.network_delay_seconds,
    }
    with run_load(rate, options.callers, router_count=options.routers, seed=options.seed) as load:
        healthy = {name: getattr(load.service, name) for name in fault}
        for phase, seconds, settings in (
            ("onset", 10, fault),
            ("fault", 20, fault),
            ("end", 3, healthy),
            ("after", 5, {}),
        ):
            vars(load.service).update(settings)
            print(phase, {name: round(value) for name, value in sorted(load.measure_rates(seconds).items())})


if __name__ == "__main__":
    main()
