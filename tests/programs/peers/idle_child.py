"""idle_child.py PORT FIRST_CALL. Echoes, and obeys lines on its standard input.

"fork" makes a child, which waits at its gate, makes FIRST_CALL and then echoes in its parent's place. After
"stop", the parent reads the next request only in part, and answers that part. It then takes one more order.
"""

import ctypes
import os
import select
import signal
import socket
import struct
import sys

link, _ = socket.create_server(("", int(sys.argv[1]))).accept()
link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
loop = select.epoll()
loop.register(link, select.EPOLLIN)


def execute_cat():
    os.dup2(link.fileno(), 0)
    os.dup2(link.fileno(), 1)
    os.execve("/bin/cat", ["cat"], {})


def leave_to_grandchild():
    if os.fork():
        os._exit(0)


def pass_to_itself():
    global link
    one, other = socket.socketpair()
    socket.send_fds(one, [b"."], [link.fileno()])
    link.close()
    link = socket.socket(fileno=socket.recv_fds(other, 1, 1)[1][0])


def become_daemon():
    os.setsid()
    leave_to_grandchild()
    os.chroot("/proc/sys")
    os.setuid(65534)


def enter_sandbox():
    allow_all = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0x7FFF0000))
    assert ctypes.CDLL(None).prctl(22, 2, struct.pack("HP", 1, ctypes.addressof(allow_all))) == 0


def poll_at_once():
    waiting = select.poll()
    waiting.register(link, select.POLLIN)
    expect_ready(waiting.poll(0))


def read_and_end():
    link.recv(100)
    os._exit(0)


def expect_ready(events):
    assert events


FIRST_CALLS = {
    "read": lambda: None,
    "last read": read_and_end,
    "select": lambda: expect_ready(select.select([link], [], [], 0)[0]),
    "epoll": lambda: expect_ready(loop.poll(0)),
    "poll": poll_at_once,
    "daemon": become_daemon,
    "sandbox": enter_sandbox,
    "exec": execute_cat,
    "fork": leave_to_grandchild,
    "pass": pass_to_itself,
}


def be_child():
    os.read(gate, 1)
    FIRST_CALLS[sys.argv[2]]()
    while request := link.recv(100):
        link.sendall(request)
    os._exit(0)


def next_order():
    return os.read(0, 100).decode().strip()


gate, opener = os.pipe()
print("gate", opener, flush=True)
while loop.poll():
    order = next_order() if select.select([0], [], [], 0)[0] else None
    if order in ("stop", "stop with no answer"):
        break
    if order == "fork":
        print("child", os.fork() or be_child(), flush=True)
    link.sendall(link.recv(100))
part = link.recv(3)
if order != "stop":
    print("stopped", flush=True)
    next_order()
link.sendall(part)
print("stopped and answered", flush=True)
order = next_order()
if order == "close":
    link.close()
if order == "write":
    link.sendall(b"more")
if order == "set linger":
    link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, bytes(8))
if order == "shutdown":
    link.shutdown(socket.SHUT_WR)
if order == "fork" and os.fork() == 0:
    os._exit(0)
print("obeyed", flush=True)
if order == "kill":
    os.kill(os.getpid(), signal.SIGKILL)
if order != "exit":
    next_order()
os._exit(0)
