"""A program on a pseudo-terminal."""

import fcntl
import os
import re
import select
import signal
import struct
import subprocess
import termios
import time
from contextlib import contextmanager, suppress


class Terminal:
    def __init__(self, descriptor):
        self.descriptor = descriptor
        self.unread = ""

    def type(self, text):
        os.write(self.descriptor, text.encode())

    def expect(self, pattern):
        """Reads up to the next match, and gives it."""
        deadline = time.monotonic() + 60
        while not (match := re.search(pattern, self.unread)):
            ready, _, _ = select.select([self.descriptor], [], [], max(0, deadline - time.monotonic()))
            assert ready, f"no {pattern!r} in {self.unread[-2000:]!r}"
            self.unread += os.read(self.descriptor, 65536).decode(errors="replace")
        self.unread = self.unread[match.end() :]
        return match


@contextmanager
def on_terminal(command, **options):
    ours, theirs = os.openpty()
    fcntl.ioctl(theirs, termios.TIOCSWINSZ, struct.pack("4H", 50, 160, 0, 0))
    command = ["setsid", "--ctty", *command]
    with subprocess.Popen(command, stdin=theirs, stdout=theirs, stderr=theirs, **options) as child:
        try:
            yield Terminal(ours)
        finally:
            with suppress(ProcessLookupError):
                os.killpg(child.pid, signal.SIGKILL)
            os.close(ours)
            os.close(theirs)
