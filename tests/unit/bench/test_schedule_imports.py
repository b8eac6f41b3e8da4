import subprocess
import sys
from pathlib import Path

import benchmarks.peers


def test_modules_that_dynamo_workers_share_import_no_server_library():
    program = "import sys, benchmarks.peers.storm_records; print({'aiofastnet', 'numba', 'psutil'} & set(sys.modules))"
    repository = Path(benchmarks.peers.__file__).parents[2]

    assert subprocess.check_output([sys.executable, "-c", program], cwd=repository, text=True) == "set()\n"
