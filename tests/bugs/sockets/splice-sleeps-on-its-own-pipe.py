#!/usr/bin/python3
# Status: fixed
"""splice(socket -> pipe, SPLICE_F_NONBLOCK) sleeps for ever in write() to the program's own pipe.

A relay splices what a client uploads into an empty blocking pipe and then drains the pipe, as HAProxy does.
No fault is needed.

Control: the pipe has O_NONBLOCK.
"""

import os
import signal
import socket
import threading
import time

from rig.ends import ADDRESS, PLAIN, PORT, SIDE, run


SIZE, CONNECTIONS = 50002, 4


def server(s, trigger):
    listener, sink = socket.create_server(("", PORT + 1)), os.open(os.devnull, os.O_WRONLY)

    def relay(c):
        out, into = os.pipe2(0 if trigger else os.O_NONBLOCK)
        c.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while count := os.splice(c.fileno(), into, 1 << 20, flags=os.SPLICE_F_NONBLOCK):
            while count:
                count -= os.splice(out, sink, count)
            c.send(b"x")
        c.close(), os.close(out), os.close(into)

    began, clients = time.time(), 0
    while time.time() < began + (60 if trigger and not PLAIN else 15):
        SIDE.send(b"g")
        clients += 1
        threads = [
            threading.Thread(target=relay, args=(listener.accept()[0],), daemon=True)
            for _ in range(CONNECTIONS)
        ]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join(5)
            if thread.is_alive():
                SIDE.send(b"e")
                with open(f"/proc/self/task/{thread.native_id}/wchan") as wchan:
                    return f"client {clients}: splice has slept for 5 s in {wchan.read()}"
    SIDE.send(b"e")
    return f"every upload of {clients} clients ended"


def client(s, trigger):
    def upload(c, piece=bytes(SIZE)):
        c.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        for _ in range(300):
            c.sendall(piece)
        c.shutdown(socket.SHUT_WR)
        while c.recv(65536):
            pass

    s.close()
    while SIDE.recv(1) == b"g":
        if os.fork() == 0:
            signal.alarm(8)
            threads = [
                threading.Thread(target=upload, args=(socket.create_connection((ADDRESS, PORT + 1)),))
                for _ in range(CONNECTIONS)
            ]
            [thread.start() for thread in threads], [thread.join() for thread in threads]
            os._exit(0)
        os.wait()


def is_right(said):
    return "pipe_write" not in said and "slept" not in said


run(is_right)
