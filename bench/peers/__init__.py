"""Other systems that run the same workloads."""
