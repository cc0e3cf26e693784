#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
"""A job uploads its result and closes, and all of that is acknowledged. Its VM then leaves the network and ends.
The receiver has yet to read, and must find no error on that socket. Another that the job had left open must fail.

`control`: the VM is removed first.
"""

import select
import time

from rig.commands import until
from rig.hosts import CONTROL, Host, Vm, need, run
from scenarios.ports import READER


def case():
    one, two = Host(1), Host(2)
    store, job = Vm("store", one, "10.0.0.1").add(), Vm("job", two, "10.0.0.2").add()
    store("S.update(l=socket.create_server(('', 7000)))"), store(READER)
    for key in "open", "upload":
        job(f"S.update({key}=socket.create_connection(('10.0.0.1', 7000)))")
        store(f"S.update({key}=S['l'].accept()[0])")
    store("block('open')")
    job("S['upload'].sendall(bytes(50000)), S['upload'].close()")
    need(until(lambda: "FIN-WAIT-2" in job.sh("ss -tn state all"), 20), "the upload was not acknowledged")
    CONTROL and two.nw("vm remove job")
    job.crash()
    need(CONTROL or store("outcome('open', 20)"), "the VM's end was not noticed")
    time.sleep(1.5)
    events = store("(p := select.poll()).register(S['upload'], select.POLLIN) or p.poll(0)[0][1]")
    came = [bool(events & select.POLLERR), store("read('upload', 0)")]
    print("expected: no POLLERR, and 50000 bytes and EOF; came:", came)
    return came == [False, "50000 bytes and EOF"]


run(case)
