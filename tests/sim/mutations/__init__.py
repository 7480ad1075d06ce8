"""The edits that mutants.py makes, one at a time. Each is named PROMISE/NAME, after the promise that it breaks."""

from . import partition, runtime, scheduler, voters, worker

MUTANTS = {
    f"{promise}/{mutant.name}": mutant
    for component in (scheduler, worker, runtime, partition, voters)
    for promise, mutants in component.BY_PROMISE.items()
    for mutant in mutants
}
