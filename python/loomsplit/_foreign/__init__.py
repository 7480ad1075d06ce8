"""What `from_jax` and `from_tensorflow` share. Each reads its framework's graph into a `program`, which is then
pruned, checked and traced."""
