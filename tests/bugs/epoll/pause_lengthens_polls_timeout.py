#!/usr/bin/python3
# Status: fixed
# Ringless: It has a listener and no connection.
"""A poll of 4 s on a listener and a pipe is stopped until its time is over. It then sleeps for all that it had left.

`control` polls the pipe alone.
"""

import signal
import time

from rig.pair import CONTROL, End, run


def main():
    a = End("vm0")
    a("l = socket.create_server(('', 0)); p = select.poll()\np.register(os.pipe()[0], select.POLLIN)")
    if not CONTROL:
        a("p.register(l, select.POLLIN)")
    a.tell("print(0)\nlen(p.poll(4000))")
    a.hear()
    while open(f"/proc/{a.p.pid}/syscall").read().split()[0] not in ("7", "271") and a.is_silent(0.01):
        pass
    a.p.send_signal(signal.SIGSTOP)
    time.sleep(4.2)
    a.p.send_signal(signal.SIGCONT)
    is_late = a.is_silent(3)
    print("the poll gave", events := a.hear(), "late" if is_late else "in time")
    return is_late or events != 0


run(main)
