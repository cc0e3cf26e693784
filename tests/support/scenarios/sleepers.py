"""A second thread that sleeps in a call, in a program of `rig.pair`."""

import time


def put_to_sleep(end, call):
    """Returns once the thread has stopped waking by itself. The program's `result` then waits for the call's outcome."""
    thread = end(f"result = background(lambda: {call})\nthreading.enumerate()[-1].native_id")

    def history():
        time.sleep(0.05)
        return [line.split()[1] for line in open(f"/proc/{end.p.pid}/task/{thread}/status") if "State" in line or "ctxt_switches" in line]

    while (before := history())[0] != "S" or before != history():
        pass
