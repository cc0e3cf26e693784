#!/usr/bin/python3
# Status: fixed
"""A server is killed on unread ring bytes, and its child goes on.
The client exits on unread bytes, and leaves a child too. Within a moment the server's child reads,
answers and shuts down. A further holder of the client's socket must get the answer and the end of file.
"""

import json
import os
import time

from rig.pair import End, connect, need_ring_bytes, outcome, run


def sleep_until(moment):
    time.sleep(max(moment - time.time(), 0))


def childs_reads(c):
    source, sink = os.pipe()
    if os.fork() == 0:
        os.write(sink, json.dumps([outcome(lambda: c.recv(1)) for _ in range(2)]).encode()), os._exit(0)
    return json.loads(os.read(source, 99))


def results(delay):
    client, server = End("vm0"), End("vm1")
    connect(client, server)
    client("c.send(bytes(100))"), server("c.send(bytes(100))")
    need_ring_bytes(server), need_ring_bytes(client)
    moment = time.time() + 0.05
    server.tell(f"os.fork() and (sleep_until({moment}), os.kill(os.getpid(), signal.SIGKILL))")
    client.tell(f"os.fork() and (sleep_until({moment + delay}), os._exit(0))")
    server.hear(), client.hear(), server.p.wait(), client.p.wait()
    came = [end("c.recv(100, socket.MSG_WAITALL)") for end in (server, client)]
    server("c.send(b'x'), c.shutdown(socket.SHUT_WR)")
    time.sleep(0.02)
    return came + client("childs_reads(c)")


def main():
    """The client must exit after the agent has heard of the kill, and before it has found the server's child."""
    for step in range(30):
        if (came := results(step * 0.0002)) != [100, 100, 1, "EOF"]:
            print(f"expected: [100, 100, 1, 'EOF']\ncame:     {came}, in step {step}")
            return True
    return False


run(main)
