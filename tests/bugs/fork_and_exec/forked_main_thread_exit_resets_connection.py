#!/usr/bin/python3
# Status: fixed
"""The end of a main thread goes unnoticed in a child that another thread has forked.

The forking thread is the child's main one. It calls pthread_exit while another serves a connection on rings with
1,000 bytes unread. If the server's VM migrates, the client gets ECONNRESET in place of a clean end. If the
client calls system("true"), that stalls for 5 s. In the control the child's main thread stays.
"""

import ctypes
import os
import threading
import time

from scenarios.main_thread import case, serve_on_another_thread
from rig.roles import run


def worker(port, control):
    serve_on_another_thread(port)
    if control:
        time.sleep(60)
    ctypes.CDLL(None).pthread_exit(0)


def server(port, control):
    def supervise():
        if os.fork() == 0:
            return worker(port, control)
        os.wait()

    thread = threading.Thread(target=supervise)
    thread.start(), thread.join()


run(lambda: case(server), hosts=2)
