"""Random clusters and clients."""

from msgspec.structs import replace

from nobleflow.protocol.generation import SIMULATED_MODEL
from nobleflow.protocol.identifiers import build_receipt, parse_receipt
from nobleflow.router.core.config import CoreConfig
from tests.simulation.cluster.cluster import WALLET_BALANCE, WALLET_ID, SimulatedCluster
from tests.simulation.cluster.responses import NativeResponse

OTHER_WALLET_ID = "other"
POOR_WALLET_ID = "nearly-empty"
CPU_UTILIZATIONS = (0.5, 0.92, 0.92, 0.7)


def build_cluster(
    random, shapes=((3, 1), (3, 1), (3, 1), (4, 1), (5, 1), (3, 2)), config=None, zone_count=1, price=None
):
    """Return a running cluster without workers. A shape is a number of routers and of processes in each."""
    config = config or CoreConfig(
        resume_window_seconds=random.choice([2, 5]),
        segment_duration_seconds=random.choice([1, 4]),
        speculative_standby=random.random() < 0.8,
        predictive_handoff=random.random() < 0.8,
        interference_limit=random.random() < 0.8,
        slow_worker_replacement=random.random() < 0.8,
        early_decode=random.random() < 0.6,
        reserve_share=random.choice([0, 0.3]),
        comparison_threshold_seconds=random.choice([0.01, 0.7]),
        fence_delay_seconds=random.choice([0, 0.85]),
        warm_standbys=random.choice(["during_losses", "always"]),
        warm_standby_seconds=0.003,
        **random.choice([{}, {}, {"max_token_hold_seconds": 0}, {"max_flush_interval_seconds": 0.02}]),
    )
    if price:
        config = replace(config, models=(replace(SIMULATED_MODEL, price=price),))
    router_count, process_count = random.choice(shapes)
    cluster = SimulatedCluster(
        seed=random.getrandbits(64),
        router_count=router_count,
        process_count=process_count,
        zone_count=zone_count,
        config=config,
    )
    cluster.min_flush_seconds = random.choice([0.001, 0.001, 0.01, 0.03])
    cluster.ledger.create_wallet(OTHER_WALLET_ID, WALLET_BALANCE)
    cluster.ledger.create_wallet(POOR_WALLET_ID, random.randint(0, 300))
    for router in cluster.routers:
        router.clock_rate = random.uniform(0.99, 1.01)
        # Whole seconds keep the routers' ticks aligned.
        router.unix_offset_seconds = random.choice([random.uniform, random.randint])(-30, 30)
    vary_cpu_utilization(cluster)
    return cluster.start()


def vary_cpu_utilization(cluster):
    """From now on, each process passes through the usual tick, the long one and the workers' hold, in its own phase."""
    cluster.events.schedule(0.25, vary_cpu_utilization, cluster)
    for process in cluster.list_processes():
        phase = (process.info.boot_id + int(cluster.events.now / 2)) % len(CPU_UTILIZATIONS)
        process.machine.call_later(0, process.core.report_cpu_utilization, CPU_UTILIZATIONS[phase])


def add_small_worker(cluster, **fields):
    random = cluster.random
    return cluster.add_worker(
        slot_count=random.randint(1, 3),
        prefill_tokens_per_second=random.choice([400, 2000, 8000]),
        decode_tokens_per_second=random.choice([8, 15, 40]),
        round_trip_seconds=random.choice([0.005, 0.05, 0.25]),
        **fields,
    )


def draw_request_fields(random, wallet_id, idempotency_key):
    api = random.choice(["native", "native", "chat", "responses"])
    has_own_key = random.random() < 0.5
    return {
        "wallet_id": wallet_id,
        "answer_length": random.randint(1, 60),
        "max_tokens": random.choice([1, 20, 100, 100, None]),
        "prompt_length": random.choice([5, 200, 700]),
        "api": api,
        "has_messages": random.random() < 0.5,
        "is_streaming": api == "native" or random.random() < 0.7,
        "is_background": api != "chat" and random.random() < 0.15,
        "stop": random.choice([(), (), (), ("s t", "ee"), ("e, ", "🌊"), ("eex",)]),
        "idempotency_key": idempotency_key if has_own_key else None,
        "is_sdk": api != "native" and not has_own_key and random.random() < 0.4,
    }


def start_random_client(cluster, wallet_ids=(WALLET_ID, WALLET_ID, OTHER_WALLET_ID, POOR_WALLET_ID), **overrides):
    """Send a random request, and schedule one random action of its client."""
    random, schedule = cluster.random, cluster.schedule_action
    wallet_id = random.choice(wallet_ids)
    # Different wallets use the same idempotency keys.
    idempotency_key = f"key{sum(client.request.wallet_id == wallet_id for client in cluster.clients)}"
    client = cluster.open_stream(**draw_request_fields(random, wallet_id, idempotency_key) | overrides)
    delay_seconds = random.choice([random.expovariate(0.7), random.expovariate(0.7), random.uniform(0, 0.05)])
    action = random.choice(["read", "read", "resume", "abandon", "cancel", "duplicate", "pause", "intrude"])
    if action in ("resume", "abandon"):
        is_half_open = random.random() < 0.2
        schedule(delay_seconds, lambda: client.disconnect(is_half_open=is_half_open))
    if action == "resume":
        schedule(delay_seconds + random.expovariate(0.7), client.connect)
    if action == "cancel":
        schedule(delay_seconds, client.cancel)
    if action == "duplicate":
        schedule(random.choice([0, min(delay_seconds, 1)]), cluster.send_request, client.request)
    if action == "pause":
        schedule(delay_seconds, client.response.set_paused, True)
        schedule(delay_seconds + random.expovariate(0.7), client.response.set_paused, False)
    if action == "intrude":
        schedule(delay_seconds, request_as_other_wallet, cluster, client)


def request_as_other_wallet(cluster, owner):
    """Read or cancel the owner's stream with another wallet's key, which must fail.

    The receipt is the owner's, or one that names the same stream and has the other wallet's tag.
    """

    def check_outcome(response):
        assert response.status in (None, 404, 503), f"{owner.receipt}: another wallet got status={response.status}"

    if owner.receipt:
        request = cluster.build_request(
            wallet_id=WALLET_ID if owner.request.wallet_id != WALLET_ID else OTHER_WALLET_ID,
            api=owner.request.api,
            answer_length=0,
        )
        receipt = cluster.random.choice(
            [owner.receipt, build_receipt(*parse_receipt(owner.receipt), request.wallet_id)]
        )
        data = cluster.random.choice([request.encode_read(receipt, -1), request.encode_cancellation(receipt)])
        NativeResponse(cluster.random.choice(cluster.list_processes()), data, handle_update=check_outcome)
