import pytest

from nobleflow.protocol.worker import (
    INQUIRY_TIMEOUT_SECONDS,
    PROTOCOL_VERSION,
    Hello,
    Inquire,
    Inquiry,
    Moved,
    MoveHere,
)
from nobleflow.worker.link import MAX_OPEN_INQUIRIES
from tests.unit.worker.support import ROUTER_URLS, FakeWorker


@pytest.fixture
def worker():
    """A worker whose last connection has sent an inquiry."""
    worker = FakeWorker()
    worker.connect().deliver(Inquire("ws://d", b"payload"))
    worker.connections[-1].open()
    return worker


def test_worker_moves_on_the_connection_of_its_inquiry(worker):
    old_router, new_router = worker.connections
    assert (new_router.url, new_router.frames) == ("ws://d", [Inquiry(PROTOCOL_VERSION, b"payload")])

    new_router.deliver(MoveHere())
    assert new_router.list_frames(Hello) and not old_router.is_closed
    new_router.welcome()
    worker.time.advance(2 * INQUIRY_TIMEOUT_SECONDS)

    assert old_router.frames[-1] == Moved() and not new_router.is_closed and len(worker.connections) == 2


@pytest.mark.parametrize("outcome", ["refusal", "silence", "new job"])
def test_inquiry_without_a_move_leaves_the_current_connection_alone(worker, outcome):
    router, inquiry = worker.connections
    if outcome == "refusal":
        inquiry.disconnect()
    elif outcome == "new job":
        router.start_job("a")
    else:
        worker.time.advance(INQUIRY_TIMEOUT_SECONDS + 0.1)

    assert inquiry.is_closed and not router.is_closed and len(worker.connections) == 2


def test_open_inquiries_are_limited_and_end_with_the_worker(worker):
    for _ in range(20):
        worker.connections[0].deliver(Inquire("ws://d", b""))
    assert sum(not connection.is_closed for connection in worker.connections[1:]) == MAX_OPEN_INQUIRIES

    worker.agent.close()
    assert all(connection.is_closed for connection in worker.connections)


def test_worker_without_discovery_dials_only_its_configured_urls():
    worker = FakeWorker(uses_discovery=False)
    worker.connect().deliver(Inquire("ws://d", b""))

    assert len(worker.connections) == 2 and worker.connections[1].url in ROUTER_URLS
