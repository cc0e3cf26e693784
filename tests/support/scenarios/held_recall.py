"""Has strace hold up, fail or kill the agent as it recalls a writer's ring."""

import os
import select
import subprocess
import time

from rig.commands import spawn
from rig.lab import status
from rig.verdict import Missed, need


class HeldRecall:
    """`fault` is in strace's words, and applies to the calls on the socket `c` of `writer`. The agent sends with sendmsg."""

    def __init__(self, writer, fault="sendmsg:delay_enter=300ms"):
        socket = f"socket:[{writer('os.fstat(c.fileno()).st_ino')}]"
        words = ["strace", "-f", "-P", socket, f"-einject={fault}", f"-p{status()['worker_pid']}"]
        self.tracer, self.said = spawn("timeout", "60", *words, stderr=subprocess.STDOUT), b""
        need(self.hears(b"attached", 20), "cannot trace the agent")

    def hears(self, word, seconds):
        end = time.monotonic() + seconds
        while word not in self.said and time.monotonic() < end:
            if select.select([self.tracer.stdout], [], [], 0.1)[0]:
                self.said += os.read(self.tracer.stdout.fileno(), 65536)
        return word in self.said

    def await_send(self):
        if not self.hears(b"sendmsg(", 10):
            raise Missed("the agent recalled nothing")

    def end(self):
        self.tracer.terminate(), self.tracer.communicate()
