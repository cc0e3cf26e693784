#!/usr/bin/python3
# Status: fixed
"""A writer is killed in a run, and the network loses its first two resets. TCP would repeat its FIN, so the reader must get
the last words and an end of file. It waits in `recv` or in `poll`, or has sent its own FIN. Or the kill falls between two
of the agent's workers, and the reader must then get some end, though the new worker cannot know which.

In `control` nothing is lost.
"""

import os
import signal

from rig.lab import status
from rig.pair import run
from scenarios.lost_reset import reads_after_kill


def kill_beside_worker(writer):
    agent = status()
    os.kill(agent["pid"], signal.SIGSTOP), os.kill(agent["worker_pid"], signal.SIGKILL)
    writer.kill()
    os.kill(agent["pid"], signal.SIGCONT)


def main():
    ways = {}, {"wait": "select.select([c], [], []) and"}, {"reader_first": "c.shutdown(socket.SHUT_WR)"}
    is_wrong = any([reads_after_kill(**way) != [10, "EOF"] for way in ways])
    return reads_after_kill(kill=kill_beside_worker) not in ([10, "EOF"], [10, "ECONNRESET"]) or is_wrong


run(main)
