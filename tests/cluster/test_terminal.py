"""What only shows on a terminal: progress and completion."""

import os
import re
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from terminal_support import on_terminal

import loomsplit as ls

SHELLS = {
    "bash": (["bash", "--norc", "-i"], "source <(loomsplit completion bash)"),
    "zsh": (["zsh", "-f", "-i"], "autoload compinit; compinit -uD; source <(loomsplit completion zsh)"),
}


def test_the_command_line_shows_an_upload_and_a_runs_progress(program, cluster, job, tmp_path):
    job.graph.save(tmp_path / "job.graph")
    np.savez(tmp_path / "in.npz", **job.endless)
    command = [program, "run", "job.graph", "-i", "in.npz", "--out", "out.npz", "--workers", "2", "--url", cluster.url]
    with on_terminal(command, cwd=tmp_path) as terminal:
        terminal.expect(r"\r\w+ \[#+ *\] ")
        first = terminal.expect(r"\rrun \d+ running on 2 workers.*? halve ([1-9]\d*)\x1b")[1]
        terminal.expect(rf"halve (?!{first}\x1b)\d+\x1b")
        terminal.type("\x03")
        terminal.expect("cancelled")


def test_python_shows_a_runs_progress(cluster, job):
    run = cluster.submit(job.graph, job.endless)
    script = f"import loomsplit as ls; ls.connect({cluster.url!r}).run({run.id!r}).result()"
    with on_terminal([sys.executable, "-c", script], cwd=Path(ls.__file__).parents[1]) as terminal:
        terminal.expect(rf"\rrun {run.id}: [1-9]\d* iterations \[.*halve \d+")
    run.cancel()


@pytest.mark.parametrize("shell", SHELLS)
def test_a_shell_completes_commands_options_choices_and_files(shell, program, tmp_path):
    (tmp_path / "solver.graph").touch()
    command, setup = SHELLS[shell]
    path = f"{Path(program).parent}:{os.environ['PATH']}"
    with on_terminal(command, cwd=tmp_path, env={"PATH": path, "TERM": "dumb", "HOME": str(tmp_path)}) as terminal:
        terminal.type(f"{setup}; echo $((6 * 7))!\n")
        terminal.expect("42!")
        for typed, completed in [
            ("us\t lim\t --max-w\t", "user limits --max-workers"),
            ("list --state can\t", "list --state cancelled"),
            ("list --state=f\t", "list --state=failed"),
            ("run sol\t --loc\t", "run solver.graph --local"),
            ("run -i x=sol\t", "run -i x=solver.graph"),
        ]:
            terminal.type(f"loomsplit {typed}\x01echo $((6 * 7)): \n")
            assert terminal.expect(r"42: loomsplit (.*?)\r")[1] == completed


def test_completion_offers_exactly_what_the_help_lists(program, cli):
    def offered(*words):
        lines = "".join(f"{word}\n" for word in words)
        answer = subprocess.run([program, "complete-words"], input=lines, text=True, capture_output=True, check=True)
        return {line.partition(":")[0] for line in answer.stdout.splitlines()}

    commands = offered("")
    assert commands == set(re.findall(r"^  ([a-z][\w-]*)  ", cli("--help").stdout, re.MULTILINE))
    for command in commands:
        listed = re.findall(r"^  (?:-\w,)?(--[\w-]+)", cli(command, "--help").stdout, re.MULTILINE)
        assert offered(command, "-") == set(listed), command
