#!/usr/bin/python3
# Status: fixed
"""With the agent frozen, a writer that has shut down executes another program. That reads a clean end if the peer then
reads everything and closes, and a reset if the peer is killed on the unread bytes.
"""

from rig.pair import End, connect, need_ring_bytes, nw, run
from rig.commands import until

HEIR = "import os\ntry: os.read(9, 1)\nexcept ConnectionResetError: os._exit(7)"


def main():
    pairs = [(End("vm0"), End("vm1")) for _ in range(2)]
    for writer, reader in pairs:
        connect(writer, reader)
        writer("c.send(b'unread')"), need_ring_bytes(reader)
    nw("lab", "pause", "host0")
    for writer, _ in pairs:
        writer("c.shutdown(socket.SHUT_WR)\nos.dup2(c.fileno(), 9)")
        writer.tell(f"os.execv(sys.executable, [sys.executable, '-c', {HEIR!r}])")
    until(lambda: all(HEIR in open(f"/proc/{writer.p.pid}/cmdline").read() for writer, _ in pairs), 60, "the heirs")
    pairs[0][1]("c.recv(99); c.close()\n0")
    pairs[1][1].kill()
    print("the heirs ended with", statuses := [writer.p.wait(60) for writer, _ in pairs])
    return statuses != [0, 7]


run(main)
