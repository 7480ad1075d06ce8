"""Programs from computational science. `python -m bench.whole science` times them, and the `peer_` modules others'."""
