#!/usr/bin/python3
# Status: fixed
"""A writer cannot recall its request, and resets the connection. The kernel refuses to disconnect a socket that has
its TLS layer, so a FIN went out in place of the reset. The reader must get the request or an error.

strace stands in for a kernel with no memory, and for the layer. In `control` the disconnect works.
"""

import subprocess

from rig.commands import spawn
from rig.lab import lab
from rig.pair import CONTROL, End, connect, need_ring_bytes, run
from rig.verdict import need


def case(ending):
    server, client = End("vm0"), End("vm1")
    connect(server, client)
    faults = ["-einject=sendmsg:error=EAGAIN"] + ["-einject=connect:error=EOPNOTSUPP"] * (not CONTROL)
    words = ["strace", "-o/dev/null", "-P", f"socket:[{client('os.fstat(c.fileno()).st_ino')}]", *faults]
    tracer = spawn("timeout", "60", *words, f"-p{client('os.getpid()')}", stderr=subprocess.STDOUT)
    need("attached" in str(tracer.stdout.readline()), "cannot trace the writer")
    lab("pause", "host0")
    client("c.send(b'request')"), need_ring_bytes(server)
    client(ending)
    came = [server("c.recv(99).decode()") for _ in range(2)]
    tracer.terminate(), tracer.wait()
    lab("resume", "host0")
    print(f"after {ending} the reads gave {came}")
    return came[0] not in ("request", "ECONNRESET")


run(lambda: any([case("c.shutdown(socket.SHUT_WR)"), case("c.close()")]))
