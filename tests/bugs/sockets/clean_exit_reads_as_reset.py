#!/usr/bin/python3
# Status: fixed
"""With no fault at all, a server reads everything, answers, and exits without calling close. Its client,
whose kernel already has the FIN (TCP_INFO says CLOSE_WAIT), sends a QUIT, reads the answer, and now and
then gets ECONNRESET in place of the end of file.

On TCP that never happens once the FIN is in.

Control: the server calls close before it exits.
"""

import os
import socket

from rig.ends import ADDRESS, LISTENER, PORT, attempt, chat, run


def server(s, trigger):
    for _ in range(150):
        if os.fork() == 0:
            b = LISTENER.accept()[0]
            chat(b, False)
            b.send(b"whole answer")
            if not trigger:
                b.close()
            os._exit(0)
        os.wait()


def client(s, trigger):
    results = {}
    for _ in range(150):
        b = socket.create_connection((ADDRESS, PORT))
        chat(b, True)
        while b.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1) != b"\x08":
            pass
        r = (attempt(b.send, b"QUIT"), attempt(b.recv, 100), attempt(b.recv, 100))
        results[r] = results.get(r, 0) + 1
        b.close()
    return str(results)


def is_right(said):
    return "RESET" not in said


run(is_right)
