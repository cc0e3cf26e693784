#!/usr/bin/python3
# Status: fixed
"""A client has a reader thread. It closes its socket and connects anew to the same server, which gives the same descriptor
number. The server is then killed with bytes of the new connection unread. On TCP the old thread reads an end of file, and
the new connection gives ECONNRESET. Here they are swapped, so the lost bytes end in a clean end of file.

after_direct_end looks the number up after the call, and judge_early_read takes the new socket's error for the old call.
It is tried again beside 500 idle threads, where one sweep of their notes serves many closes.

`control` connects before it closes, and so gets another number.
"""
import time
from rig.commands import until
from rig.pair import CONTROL, End, connect, nw, run, warm


def is_swapped(idle_threads):
    client, server = End("vm0"), End("vm1")
    client(f"for _ in range({idle_threads}): threading.Thread(target=time.sleep, args=(600,), daemon=True).start()\n0")
    connect(client, server, rounds=0)
    client("c.send(b'request')")
    server("first = c\nc.recv(7)")
    client("first = c; reader = background(lambda: first.recv(1)); time.sleep(.3)\n0")
    if not CONTROL:
        client("first.close()")
    connect(client, server, rounds=0)
    client("first.close()")
    warm(client, server, 900)
    until(lambda: warm(client, server, 1) or nw("ss").count(" shm ") == 2, 20, "rings")
    warm(client, server, 100)
    client("c.send(bytes(1000))")
    server.kill()
    time.sleep(0.5)
    print("the old and the new read gave", results := (client("reader()"), client("c.recv(1)")))
    client.kill()
    return results != ("EOF", "ECONNRESET")


run(lambda: is_swapped(0) or is_swapped(500))
