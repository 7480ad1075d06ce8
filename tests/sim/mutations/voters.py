"""Mutants of the rules by which a coordinator's disk may vote."""

from .mutant import Mutant


def of_rules(name: str, old: str, new: str, tests: str) -> Mutant:
    return Mutant(name, "launch/member_state.cpp", {old: new}, unit=("voters_test", tests))


BY_PROMISE = {
    "durable": [
        of_rules("one_witness_suffices", "std::cref(self))) >= half(voters)", "std::cref(self))) >= 1",
                 "Simulation.ThreeLose*"),
        of_rules("marks_expose_nothing", "if (coordinator == name) {\n      old = true;", "if (coordinator == name) {",
                 "Simulation.FourLose*"),
        of_rules("shortest_log_goes_first", "peer.name) > std::tie(self.log_end", "peer.name) < std::tie(self.log_end",
                 "Simulation.ThreeLose*"),
        of_rules("terms_are_forgotten", "now.voters > 3 &&", "false &&", "Search.FourOfWhich*"),
        Mutant("any_process_renews_an_answer", "launch/member_state.cpp", {"told.process == earlier.process && ": ""},
               unit=("launch_test", "OvertakenAnswer.*")),
    ],
    "heals": [
        of_rules("four_wait_for_all", "may_forget(now) || ", "", "Simulation.ThreeOfFour*"),
    ],
}
