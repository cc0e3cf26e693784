"""Usage: named_peer.py serve | relay | call NAME ADDRESS PORT [DEVICE]

A client calls from port 40000 and repeats its name. The server answers each time with the first name that the
connection gave. The relay is a transparent proxy that keeps the client's address and port, and puts the
client's words in capitals. For each line on its input, a client makes many calls and prints their answers.
"""

import socket
import sys
import threading

PORT, SOURCE_PORT, SIZE = 7000, 40000, 16


def answer(connection):
    name = connection.recv(SIZE, socket.MSG_WAITALL)
    while True:
        connection.sendall(name)
        if not connection.recv(SIZE, socket.MSG_WAITALL):
            return


def relay(connection):
    onward = socket.socket()
    onward.setsockopt(socket.SOL_IP, socket.IP_TRANSPARENT, 1)
    onward.bind(connection.getpeername())
    onward.connect(connection.getsockname())
    while words := connection.recv(SIZE, socket.MSG_WAITALL):
        onward.sendall(words.upper())
        connection.sendall(onward.recv(SIZE, socket.MSG_WAITALL).swapcase())


def listen(handle):
    listener = socket.socket()
    listener.setsockopt(socket.SOL_IP, socket.IP_TRANSPARENT, handle is relay)
    listener.bind(("", PORT))
    listener.listen()
    print("listening", flush=True)
    while True:
        threading.Thread(target=handle, args=[listener.accept()[0]]).start()


def call(name, address, port, device=""):
    connection = socket.socket()
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, device.encode())
    connection.bind(("", SOURCE_PORT))
    connection.settimeout(10)
    connection.connect((address, int(port)))
    print("connected", flush=True)
    for line in sys.stdin:
        answers = set()
        for _ in range(200):
            connection.sendall(name.encode().ljust(SIZE))
            answers.add(connection.recv(SIZE).decode().strip())
        print(f"{line.strip()}: {sorted(answers)}", flush=True)


if __name__ == "__main__":
    call(*sys.argv[2:]) if sys.argv[1] == "call" else listen(relay if sys.argv[1] == "relay" else answer)
