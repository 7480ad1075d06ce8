"""The workloads beside the main ones of workloads.py, in the same form. catalog.py names them all."""
