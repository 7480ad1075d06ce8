"""Traffic from many users, against a whole cluster. See docs/capacity.md."""
