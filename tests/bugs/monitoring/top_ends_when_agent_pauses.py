#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a command reports, which needs no ring.
"""`top` exits if its agent is away for a moment, or does not answer for 5 s.

Control: the agent runs on.
"""

import os
import signal

from rig.namespaces import CONTROL, NEARWIRE, main, until


def case(rig):
    host = rig.host().start()
    worker = host.status()["worker_pid"]
    top = rig.start(NEARWIRE, "top", "--json", "--interval", "0.1", "--state-dir", host.state)
    top.said("{", 10, "the first screen")

    def outlasts(begin, end):
        if not CONTROL:
            top.lines.clear()
            begin()
            top.said("nearwire: ", 20, "a complaint")
            end()
        top.lines.clear()
        return until(lambda: top.said("{") or top.process.poll() is not None, 20) and top.process.poll() is None

    def pause():
        os.kill(host.agent.pid, signal.SIGSTOP)
        os.waitpid(host.agent.pid, os.WUNTRACED)
        os.kill(worker, signal.SIGSTOP)

    def resume():
        # A supervisor that is running kills a stopped worker.
        os.kill(worker, signal.SIGCONT), os.kill(host.agent.pid, signal.SIGCONT)

    came = outlasts(pause, resume) and outlasts(host.stop, host.start)
    print("expected: further screens\ncame:    ", top.lines[-1:] if came else f"status {top.process.poll()}")
    return came


main(case)
