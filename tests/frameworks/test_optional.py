import os
import subprocess
import sys

import loomsplit as ls


def test_importing_loomsplit_imports_no_framework():
    script = "import sys, loomsplit as ls; ls.from_jax, ls.from_tensorflow, ls.from_torch; print(*sys.modules)"
    environment = {**os.environ, "PYTHONPATH": os.path.dirname(ls.__path__[0])}
    modules = subprocess.check_output([sys.executable, "-c", script], env=environment, text=True, timeout=120).split()
    assert "loomsplit" in modules and not {"jax", "tensorflow", "torch"} & set(modules)
