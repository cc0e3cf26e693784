#!/usr/bin/python3
# Status: fixed
"""A parent and its forked child hold a socket with nothing unread. One of the parent's threads closes it, and loses its
core just before the system call. Another spawns a reader with it. The child then exchanges messages, and stops.
The peer sends "first " and "second". The command must not get "second" alone.

In the control the spawn is over before the close begins.
"""

import tracing
from rig.pair import CONTROL, End, connect, run
from scenarios.held_threads import Held, on_cue  # noqa: F401

CLOSE, ROUNDS = 3, 3000
FORK = f"""
if os.fork() == 0:
    for _ in range({ROUNDS}): c.send(c.recv(1))
    time.sleep(60), os._exit(0)
number = c.detach()
number"""
SPAWN = """
bool(reader := subprocess.Popen(["sh", "-c", "read cue; cat <&2"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=number))"""


def skips_bytes(lingers, has_low_limit=False):
    server, client = End("vm0"), End("vm1")
    connect(server, client)
    server(f"c.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack('ii', {lingers}, 5))")
    number = server(FORK)
    has_low_limit and server("import resource\nresource.setrlimit(resource.RLIMIT_NOFILE, (200, 200))")
    CONTROL and server(SPAWN)
    closer = Held(server, "os.close(number)")
    closer.run_to(lambda call, *words: (call, words[0]) == (CLOSE, number))
    server.tell("0" if CONTROL else SPAWN)
    server.is_silent(2)
    tracing.let_go(closer.thread)
    if server.hear() == "EBADF":
        return False
    closer.result()
    client(f"for _ in range({ROUNDS}): c.send(b'x'); c.recv(1); time.sleep(.0002)\n0")
    client("c.send(b'first '); c.sendto(b'second', c.getpeername())\nc.shutdown(socket.SHUT_WR)")
    print("the command got", repr(got := server("reader.communicate(b'\\n')[0].decode()")))
    return not "first second".startswith(got)


run(lambda: any([skips_bytes(False), skips_bytes(True), skips_bytes(True, True)]))
