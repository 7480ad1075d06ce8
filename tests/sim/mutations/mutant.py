"""What a mutant is, and the promises that one may break."""

from typing import NamedTuple


class Mutant(NamedTuple):
    name: str
    file: str  # A .cpp file under src/.
    edits: dict[str, str]  # Each key must occur exactly once.
    subject: str | None = None  # The option of `simulate` that it takes to notice, such as "cluster".
    seed: int | str | None = None  # A rare one that noticed, or a range, to try before the search.
    unit: tuple[str, str] | None = None  # The program and the tests that notice, if random programs don't reach it.


WITH_RACKS = "1999000000..1999000100"
WITH_TEAMS = "2000000000..2000000300"
WITH_KEPT_PLANS = "7000000000..7000000400"
WITH_ABSENCE = "8000000000..8000000100"
WITH_RESHUFFLES = "9000000000..9000000400"

PROMISES = {
    "exact": "Outputs have the bits of a run on one machine.",
    "agreement": "All workers run the same instances and iterations of each loop, each once.",
    "window": "No more iterations are under way than a loop's window.",
    "bounded_memory": "A worker holds no more than its plan says, and an ended run holds nothing.",
    "no_hang": "Every run ends.",
    "no_idle_wait": "No worker waits for a decision or a value that could have reached it.",
    "true_state": "A checkpoint is a state that a run on one machine passes through, and resumes as that.",
    "keeps_progress": "A fault, a cancel or a move undoes no more work than the checkpoints' intervals allow.",
    "ends_rightly": "A run fails only if it would on one machine, and with the same error.",
    "logged_once": "Logged values come once each and in order, through any restart.",
    "saved_once": "Saved values come whole, once each and in order, through any restart.",
    "durable": "Nothing that was acknowledged is lost, or collected while it is needed.",
    "one_effect": "A request that is retried takes effect once, and one key gives one run.",
    "never_late": "A request that arrives late undoes no later change.",
    "fenced": "Only a run's current attempt counts, and only one scheduler leads it.",
    "short_stall": "After a fault, a run iterates again within the promised time.",
    "heals": "When a fault ends, a majority of the voters serves again by itself.",
    "outlives_scheduler": "A run that is iterating goes on through a change of scheduler, and no change is needless.",
    "gets_its_turn": "A waiting run gets its turn, and a run moves only for a gain.",
    "true_status": "A run's status shows the user's own loops, as they are.",
}
