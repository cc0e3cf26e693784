"""Programs that the container scripts share."""
ECHO = """
import socket, threading
def serve(peer):
    try:
        while data := peer.recv(65536):
            peer.sendall(data)
    except OSError as error:
        print("error", error)
listener = socket.create_server(("", 7000))
print("listening")
while True:
    threading.Thread(target=serve, args=(listener.accept()[0],), daemon=True).start()
"""
# Has checked blocks echoed for ever, and writes their count to /shared/NAME.
ASK = """
import os, socket, sys, time
peer = socket.socket()
while peer.connect_ex((sys.argv[1], int(sys.argv[3]) if sys.argv[3:] else 7000)):
    time.sleep(0.05); peer = socket.socket()
print("connected")
note, count = os.open("/shared/" + sys.argv[2], os.O_CREAT | os.O_WRONLY), 0
try:
    while True:
        block = os.urandom(2000)
        peer.sendall(block)
        if peer.recv(2000, socket.MSG_WAITALL) != block:
            sys.exit(print("ended: wrong bytes or end of file"))
        count += 1
        os.pwrite(note, b"%12d" % count, 0)
        time.sleep(0.003)
except OSError as error:
    print("ended:", error)
"""
SENDER = """
import socket
peer = socket.create_server(("", 7000)).accept()[0]
while True:
    peer.sendall(bytes(65536))
"""
READER = """
import socket, sys, time
peer = socket.socket()
while peer.connect_ex((sys.argv[1], int(sys.argv[2]) if sys.argv[2:] else 7000)):
    time.sleep(0.05); peer = socket.socket()
print("connected")
try:
    while peer.recv(16384):
        time.sleep(0.01)
    print("ended: end of file")
except OSError as error:
    print("ended:", error)
"""
