# Python scalars in a loop's state

Users start loops with `0` and `math.inf`. The dtype of such a value is known only after the body has been traced, and
the body's casts depend on that dtype.

- Fix it at `int64` or `float64`. Then `total + x[i]` from `0` is an error for any float `x`, and a counter times a
  `float32` array is `float64`. Rejected without building it.
- Trace the body again whenever a scalar turns out not to be weak. Right, but `tidewell`'s Newton loop starts from
  `math.inf`, and holds nearly all of the graph, so its tracing would about double. Not built either.
- Trace again only if it could change the graph: a dtype changed, a weak array gave way to a 32-bit dtype in the body,
  or another state value that still seems weak might derive from the changed one (`previous, current = current, new`).
  This is `_must_retrace` in `python/loomsplit/_control.py`. `tidewell` is traced once, in 0.52-0.57 s.

The builder doesn't roll back a discarded attempt. It unlinks the loop and compacts at the end, so node ids are never
reused, and an array kept from the discarded attempt is reported as leaked instead of naming some other node.
