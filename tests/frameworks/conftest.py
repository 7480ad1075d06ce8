"""These tests need JAX, Equinox, TensorFlow or PyTorch: see the Makefile. Without one, its tests are left out."""

import importlib.util
import os

os.environ.setdefault("TF_CPP_MIN_LOG_LEVEL", "2")
os.environ["HF_HUB_OFFLINE"] = "1"
os.environ.setdefault("JAX_PLATFORMS", "cpu")
os.environ.setdefault("JAX_NUM_CPU_DEVICES", "4")

_FRAMEWORKS = "equinox", "jax", "tensorflow", "torch"
collect_ignore_glob = [
    f"test*_{name}*.py" for name in _FRAMEWORKS if importlib.util.find_spec(name) is None
]
