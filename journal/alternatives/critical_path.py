"""Follows a run's critical path back from its end, and adds up its milliseconds by cause.

    loomsplit timeline RUN -o timeline.json && python journal/alternatives/critical_path.py timeline.json
"""

import json
import sys
from collections import defaultdict
from typing import Any

workers: dict[int, list[Any]] = defaultdict(list)
sent: dict[tuple[int, int], list[Any]] = defaultdict(list)
received: dict[tuple[int, int], list[Any]] = defaultdict(list)
with open(sys.argv[1]) as file:
    events = sorted((event for event in json.load(file)["traceEvents"] if "ts" in event), key=lambda event: event["ts"])
for event in events:
    own = workers[event["pid"]]
    event["before"] = own[-1] if own else None
    own.append(event)
    if event["name"] == "send":
        sent[event["pid"], event["args"]["peer"]].append(event)
    if event["name"] == "receive":
        received[event["args"]["peer"], event["pid"]].append(event)
quickest: dict[tuple[int, int], float] = {}
for link in received:
    for leaving, arrival in zip(sent[link], received[link]):
        arrival["sent"] = leaving
        quickest[link] = min(quickest.get(link, float("inf")), arrival["ts"] - leaving["ts"])

causes: dict[str, float] = defaultdict(float)
event = next(event for event in reversed(events) if event["name"].startswith("loop"))
while before := event["before"]:
    if "sent" in event and before["name"] == "wait":
        before = event["sent"]
        there, back = (before["pid"], event["pid"]), (event["pid"], before["pid"])
        skew = (quickest[there] - quickest.get(back, quickest[there])) / 2  # Of their clocks.
        causes["long packets" if event["args"]["bytes"] > 1024 else "packets"] += event["ts"] - before["ts"] - skew
    else:
        causes[before["name"]] += event["ts"] - before["ts"]
    event = before
for cause in sorted(causes, key=lambda cause: -causes[cause])[:20]:
    print(f"{causes[cause] / 1000:8.0f} {cause}")
