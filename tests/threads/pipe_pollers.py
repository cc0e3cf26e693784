"""A server with a thread for each connection, which polls it beside a pipe, as Thrift's do.

pipe_pollers.py PORT. It runs each line of its input as a statement. A thread prints "heard" and
ends once its poll reports the pipe.
"""

import os
import select
import socket
import sys
import threading

reader, writer = os.pipe()
ended = []


def serve(connection):
    waiting = select.poll()
    for each in (connection, reader):
        waiting.register(each, select.POLLIN)
    while reader not in dict(waiting.poll()):
        if not (request := connection.recv(8)):
            return
        connection.send(request)
    ended.append(connection)
    os.write(1, b"heard\n")


def accept(listener):
    while True:
        threading.Thread(target=serve, args=[listener.accept()[0]], daemon=True).start()


threading.Thread(target=accept, args=[socket.create_server(("", int(sys.argv[1])))], daemon=True).start()
for line in sys.stdin:
    exec(line)
    os.write(1, b"done\n")
