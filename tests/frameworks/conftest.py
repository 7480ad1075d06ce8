"""These tests need JAX, Equinox and TensorFlow: see `make test-frameworks`. Without one, its tests are left out."""

import importlib.util
import os

os.environ.setdefault("TF_CPP_MIN_LOG_LEVEL", "2")
os.environ.setdefault("JAX_PLATFORMS", "cpu")
os.environ.setdefault("JAX_NUM_CPU_DEVICES", "4")

collect_ignore_glob = [
    f"test*_{name}*.py" for name in ("equinox", "jax", "tensorflow") if importlib.util.find_spec(name) is None
]
