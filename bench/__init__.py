"""Benchmarks. See docs/contributors/benchmarks.md."""
