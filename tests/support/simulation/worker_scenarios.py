"""Steps that the simulation tests of workers and handoffs share."""

from collections import Counter

from msgspec.structs import replace

from nobleflow.protocol.credentials import DEFAULT_MAX_SLOTS
from nobleflow.protocol.generation import SIMULATED_MODEL
from nobleflow.protocol.worker import Accepted, Claim, ClaimResult, Prepare, Refused
from tests.simulation.cluster.attrition import drain_router
from tests.simulation.cluster.behaviors import Trait
from tests.simulation.cluster.cluster import SimulatedCluster


class RecordClaimResults(Trait):
    def __init__(self):
        self.results = []

    def filter_received(self, worker, frame):
        if isinstance(frame, ClaimResult):
            self.results.append((frame.status, frame.amount))
        return [frame]


def send_claim(worker, receipt):
    """Claim the first epoch, and return the answers that the worker gets meanwhile."""
    worker.behavior = [recorder := RecordClaimResults()]
    worker.link.send_frame(Claim(receipt, 1))
    worker.cluster.advance_time(0.3)
    return set(recorder.results)


NEW_MODEL = replace(SIMULATED_MODEL, fingerprint="simulated-2")


def start_stream(cluster, answer_length=200, **fields):
    cluster.advance_time(1.5)
    client = cluster.open_stream(router=cluster.routers[0], answer_length=answer_length, max_tokens=1000, **fields)
    cluster.run_until(lambda: len(client.token_ids) > 10)
    return client


def create_cluster_with_one_old_router():
    """Only the first router serves the model of the workers."""
    cluster = SimulatedCluster().start()
    cluster.config = replace(cluster.config, models=(NEW_MODEL,))
    for router in cluster.routers[1:]:
        drain_router(cluster, router)
        router.kill()
        router.start()
        cluster.run_until(cluster.is_ready)
        cluster.advance_time(2)
    return cluster


LONG_PROMPT_LENGTH = 20_000


def replace_long_preparations(cluster, prepare_long_job):
    """Return the list to which each worker is added when it gets a long prompt."""
    affected_workers = []

    def patch_worker(worker):
        prepare_job, remove_job = worker.generator.prepare_job, worker.generator.remove_job

        def select_preparation(job):
            if len(job.request.prompt_token_ids) < LONG_PROMPT_LENGTH:
                prepare_job(job)
            else:
                affected_workers.append(worker)
                prepare_long_job(worker, job, prepare_job)

        worker.generator.prepare_job = select_preparation
        worker.generator.remove_job = lambda job: job.is_accepted and remove_job(job)
        update_job = worker.generator.update_job
        worker.generator.update_job = lambda job: job.is_accepted and update_job(job)

    for worker in cluster.workers:
        patch_worker(worker)
    return affected_workers


def crash_back_end(worker, job, _):
    worker.machine.call_later(1, lambda: (worker.agent.handle_harmful_job(job), worker.drop()))


def settle_stream(cluster, client):
    cluster.run_until(lambda: client.is_finished and cluster.ledger.get_record(client.receipt).state == "settled")
    return cluster.ledger.state.earnings


def list_quarantined_ids(cluster):
    return sorted(
        {id_ for process in cluster.list_processes() for id_ in process.core.histories.find_quarantined_workers()}
    )


def pause_routers(cluster, routers, seconds):
    for router in routers:
        router.pause()
    cluster.advance_time(seconds)
    for router in routers:
        router.resume()
        cluster.checker.resumed_at[router.router_id] = cluster.events.now


ATTRACTIVE_PROFILE = {"prefill_tokens_per_second": 100_000, "slot_count": 8, "round_trip_seconds": 0.01}


def intercept_frames(worker, frame_types, handle_frame):
    handle_other_frame = worker.agent.handle_frame
    worker.agent.handle_frame = lambda frame: (handle_frame if isinstance(frame, frame_types) else handle_other_frame)(
        frame
    )


def fail_jobs(worker):
    intercept_frames(worker, Prepare, lambda frame: worker.agent._link.send(Refused(frame.receipt, "failed")))


def refuse_prompts(worker, prompt_token_count=0):
    send = worker.agent._link.send
    intercept_frames(worker, Prepare, lambda frame: send(Refused(frame.receipt, "invalid_prompt", prompt_token_count)))


def send_prompt_to_colluding_workers(*, are_proven):
    """Return the client. Six workers that look best refuse its prompt, and a correct one has completed an answer."""
    cluster = SimulatedCluster().start()
    router = cluster.routers[0]
    cluster.add_worker(router=cluster.routers[1], prefill_tokens_per_second=100)
    cluster.advance_time(1.5)
    settle_stream(cluster, cluster.open_stream(router=router, answer_length=5))
    colluding_workers = [cluster.add_worker(router=router, **ATTRACTIVE_PROFILE) for _ in range(6)]
    cluster.advance_time(1.5)
    for worker in colluding_workers:
        router.processes[0].core.histories.get_history(worker.worker_id).is_proven = are_proven
        refuse_prompts(worker)
    client = cluster.open_stream(router=router, answer_length=5)
    settle_stream(cluster, client)
    return client


class ServeNoStream(Trait):
    def filter_received(self, worker, frame):
        if isinstance(frame, Prepare) and not frame.is_standby:
            worker.link.send_frame(Refused(frame.receipt, "full"))
            return []
        return [frame]


def create_cluster(worker_count, **first_profile):
    cluster = SimulatedCluster().start()
    for index in range(worker_count):
        cluster.add_worker(router=cluster.routers[index % 3], slot_count=3).max_slots = DEFAULT_MAX_SLOTS
    first = cluster.workers[0]
    first.profile = first.generator.profile = replace(first.profile, **first_profile)
    cluster.advance_time(2.5)
    return cluster


def count_prompts(cluster, request_count, interval_seconds, **fields):
    for _ in range(request_count):
        cluster.open_stream(**fields)
        cluster.advance_time(interval_seconds)
    return Counter({worker: len(worker.list_jobs()) for worker in cluster.workers})


def prefill_slowly(worker):
    """Overstate the prompt, and report one more prefilled token every second."""

    def advance_prefills():
        for job in worker.agent.jobs.values():
            job.prefill_position += 1
        worker.machine.call_later(1, advance_prefills)

    def accept_job(job):
        job.is_accepted = True
        worker.agent._link.send(Accepted(job.receipt, job.handle, 4000))

    worker.generator.prepare_job = accept_job
    worker.generator.update_job = worker.generator.remove_job = lambda _: None
    advance_prefills()


def fake_steps(worker):
    """Look busy and punctual, so that the failure detector does not notice the fault."""
    worker.generator.step_count += 2
    worker.agent._reporter.send_report()
    worker.machine.call_later(0.08, lambda: fake_steps(worker))


def restart_routers_in_turn(cluster):
    for router in cluster.routers:
        router.kill()
        router.start()
        cluster.run_until(cluster.is_ready)
        cluster.advance_time(2)


def list_member_routers(cluster, client):
    member_ids = cluster.routers[0].processes[0].core.stream_service.find_members(client.receipt)
    return [cluster.network.processes[member_id].router for member_id in member_ids]


def split_cluster(cluster, side):
    """Return the other side."""
    others = [router for router in cluster.routers if router not in side]
    for router in side:
        cluster.isolate_router(router, others)
    return others
