"""Medians and ranges, as JSON and as text."""

import statistics
from collections.abc import Mapping, Sequence
from typing import Any

from .measure import Samples

Figures = Mapping[str, Mapping[str, Any]]

_COLUMNS = {
    "execute_rate": "it/s executing",
    "new_rate": "it/s to result, new",
    "seen_rate": "it/s to result, seen",
    "new_overhead": "overhead s, new",
    "seen_overhead": "overhead s, seen",
    "control_per_iteration": "control/it",
}


def summarize(samples: Samples) -> Figures:
    return {
        name: {"median": statistics.median(values), "min": min(values), "max": max(values), "samples": values}
        for name, values in samples.items()
    }


def _number(value: float) -> str:
    return f"{value:.0f}" if value >= 100 else f"{value:.3g}"


def _cell(figure: Mapping[str, Any] | None) -> str:
    return f"{_number(figure['median'])} ({_number(figure['min'])}-{_number(figure['max'])})" if figure else "-"


def table(results: Mapping[str, Figures], peers: Sequence[str]) -> str:
    """In Markdown."""
    columns = _COLUMNS | {f"{peer}_rate": f"{peer} it/s" for peer in peers}
    rows = [["workload", *columns.values()]]
    rows += [[name, *(_cell(figures.get(key)) for key in columns)] for name, figures in results.items()]
    widths = [max(map(len, column)) for column in zip(*rows)]
    rows.insert(1, ["-" * width for width in widths])
    return "\n".join("| " + " | ".join(map(str.ljust, row, widths)) + " |" for row in rows)


def summary(name: str, figures: Figures, peers: Sequence[str]) -> str:
    median = {key: figure["median"] for key, figure in figures.items()}
    parts = [f"{_number(median['execute_rate'])} it/s executing", f"{_number(median['seen_rate'])} it/s to result"]
    for peer in peers:
        if rate := median.get(f"{peer}_rate"):
            parts.append(f"{median['execute_rate'] / rate:.2f}x {peer} ({median['seen_rate'] / rate:.2f}x to result)")
    if figures["attempts"]["max"] > 1:
        parts.append("with restarts")
    return f"{name} on {median['workers']:.0f} workers: {', '.join(parts)}"
