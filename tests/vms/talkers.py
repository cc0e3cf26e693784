"""Python programs for the VMs."""

# A slow VM's late ACK would have the last bytes on TCP sent again, while a test counts segments.
AWAIT_ACKS = """
import socket, struct, time
def await_acks(end):
    while struct.unpack_from("I", end.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 160), 24)[0]:
        time.sleep(0.01)
"""

ECHO_SERVER = AWAIT_ACKS + """
import threading
def echo(end):
    while data := end.recv(65536):
        data == b"ack?" and await_acks(end)
        end.sendall(data)
    end.close()
listener = socket.create_server(("", 7777))
while True:
    threading.Thread(target=echo, args=[listener.accept()[0]]).start()
"""

CLIENT = AWAIT_ACKS + """
import os, sys, threading
def exchange(end, data):
    end.sendall(data)
    assert end.recv(len(data), socket.MSG_WAITALL) == data
def segments(end):
    return struct.unpack_from("2I", end.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 160), 152)
def connect_on_rings():
    end, before = socket.create_connection((sys.argv[1].encode(), 7777)), None
    while before != (before := segments(end)):
        exchange(end, b"warm")
    await_acks(end)
    exchange(end, b"ack?")
    return end
"""
