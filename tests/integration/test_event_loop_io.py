"""Once a router serves, its event loop never waits for a file."""

from tests.support.integration.probe import ENDLESS, ProbeFactory
from tests.support.waiting import wait_until

TRACER_MODULE = """
import os, sys, threading, traceback

def report_call(name, target):
    if isinstance(target, int):
        target = os.readlink(f"/proc/self/fd/{target}")
    is_file = not str(target).startswith(("/proc/", "/memfd:"))
    if threading.current_thread() is threading.main_thread() and is_file:
        callers = [frame.f_code.co_name for frame, _ in traceback.walk_stack(sys._getframe())]
        os.write(2, f"file access: {name} {target} {callers[1:12]}\\n".encode())

def trace_function(name, function):
    setattr(os, name, lambda *arguments, **options: report_call(name, arguments[0]) or function(*arguments, **options))

def start_tracing():
    for name in ("pread", "pwrite", "fsync", "stat", "statvfs", "listdir", "unlink", "mkdir", "replace"):
        trace_function(name, getattr(os, name))
    sys.addaudithook(lambda event, arguments: event == "open" and report_call(event, arguments[0]))

os.register_at_fork(after_in_child=start_tracing)
"""


async def test_serving_router_touches_no_file_on_its_event_loop(start_probe: ProbeFactory, tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(TRACER_MODULE)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    probe = await start_probe(worker_count=1, router_options={"segment_duration_seconds": 1}, tls=True)
    cluster, (*routers, replaced) = probe.cluster, probe.cluster.routers
    startup_logs = [router.read_log() for router in routers]
    assert all("file access: fsync" in log for log in startup_logs)

    finished = probe.create_stream(20)
    await finished.wait_for_end()
    await probe.wait_for_segment_phase(finished, "closed")
    running = await probe.start_stream(ENDLESS)
    await wait_until(lambda: all("certificates loaded" in router.read_log() for router in routers))
    with (cluster.directory.tls_directory / "ca.pem").open("a") as ca_file:
        ca_file.write("\n")
    await wait_until(lambda: all(router.read_log().count("certificates loaded") == 2 for router in routers))
    await running.wait_for_new_tokens(150)
    await cluster.restart(replaced, disk="empty")
    await probe.wait_for_segment_phase(finished, "closed")
    await probe.wait_for_segment_phase(running, "active")
    await probe.cancel_stream(running)
    await probe.verify_streams(finished, running)
    assert (await probe.send_request("DELETE", f"/v1/responses/{finished.receipt}")).status == 200
    await probe.get_document("/admin/status", token=cluster.admin_token)

    for router, startup_log in zip(routers, startup_logs, strict=True):
        assert [
            line for line in router.read_log().removeprefix(startup_log).splitlines() if "file access" in line
        ] == []
