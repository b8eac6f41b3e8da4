import subprocess
import sys


def test_router_does_not_import_the_http_client() -> None:
    """It would add 0.2 to 0.3 s to every restart."""
    program = "import sys, nobleflow.cli.main, nobleflow.router.runtime.process; print('aiohttp' in sys.modules)"
    assert subprocess.check_output([sys.executable, "-c", program], text=True) == "False\n"
