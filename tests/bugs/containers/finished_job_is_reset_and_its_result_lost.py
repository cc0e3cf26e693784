#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how containers start, are registered and end, which needs no ring.
"""A job sends 50,000 bytes, sees them all acknowledged, closes, and exits with 0. Its bytes and its FIN
wait in the kernel of a stock HAProxy, whose one backend is slow. 0.1 s after the job's container ends, the
agent resets that cleanly closed connection. HAProxy sees an error and drops most of the bytes. Under runc
they all arrive. Any receiver sees it: poll gives POLLERR|POLLHUP, SO_ERROR is ECONNRESET, and getpeername
and shutdown give ENOTCONN.

`control` keeps the job's container running after its close.
"""

import time

from rig.box import CONTROL, PYTHON, NotSetUp, main, run, until


SIZE = 50000
HAPROXY = """global
  maxconn 100
defaults
  mode tcp
  timeout connect 5s
  timeout client 60s
  timeout server 60s
  timeout queue 60s
listen results
  bind :7000
  server store 10.88.0.11:7001 maxconn 1
"""
STORE = """
import socket, time
listener = socket.create_server(("", 7001))
listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
print("listening")
while True:
    peer, count = listener.accept()[0], 0
    print("busy")
    try:
        while data := peer.recv(65536):
            count += len(data)
            time.sleep(0.01)
        print("stored", count, "bytes, then end of file")
    except OSError as error:
        print("stored", count, "bytes, then", error)
    peer.close()
"""
EARLIER = """
import os, socket, time
peer = socket.socket()
while peer.connect_ex(("10.88.0.10", 7000)):
    time.sleep(0.05)
while not os.path.exists("/shared/go"):
    time.sleep(0.05)
peer.close()
time.sleep(100)
"""
JOB = f"""
import fcntl, socket, sys, termios, time
peer = socket.create_connection(("10.88.0.10", 7000))
peer.sendall(bytes({SIZE}))
while any(fcntl.ioctl(peer, termios.TIOCOUTQ, bytes(4))):
    time.sleep(0.01)
peer.close()
print("all acknowledged")
time.sleep(int(sys.argv[1]))
"""
WATCH = """
import os, select, socket, time
listener = socket.create_server(("", 7000))
print("listening")
peer = listener.accept()[0]
while not os.path.exists("/shared/go"):
    time.sleep(0.05)
poll = select.poll()
poll.register(peer, select.POLLIN)
print("poll", poll.poll(0)[0][1], "SO_ERROR", peer.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR))
"""


def trial(host, plain):
    def start(name, *options, command):
        host.podman_run("-d", "--name", name, *options, command=command, plain=plain)

    def job(name, address):
        start(name, command=[*PYTHON, JOB.replace("10.88.0.10", address), 100 if CONTROL else 0])
        host.await_log(name, "all acknowledged")
        if not CONTROL and run("podman", "wait", name).stdout.strip() != "0":
            raise NotSetUp("the job failed")

    (host.shared / "go").unlink(missing_ok=True)
    start("store", "--ip=10.88.0.11", command=[*PYTHON, STORE])
    start("watch", "--ip=10.88.0.12", command=[*PYTHON, WATCH])
    host.await_log("store", "listening")
    host.await_log("watch", "listening")
    start("proxy", "--ip=10.88.0.10", command=["haproxy", "-f", "/shared/haproxy.cfg"])
    start("earlier", command=[*PYTHON, EARLIER])
    host.await_log("store", "busy")
    job("job", "10.88.0.10")
    job("second-job", "10.88.0.12")
    time.sleep(2)
    (host.shared / "go").touch()
    host.await_log("watch", "poll")
    until(lambda: host.logs("store").count("stored") == 2, "", 5, fatal=False)
    stored = [line for line in host.logs("store").splitlines() if "stored" in line][1:]
    result = stored, host.logs("watch").splitlines()[-1]
    run("podman", "rm", "--force", "--time=0", "--all")
    return result


def case(host):
    run("haproxy", "-v")
    host.use_podman()
    host.start_agent()
    (host.shared / "haproxy.cfg").write_text(HAPROXY)
    expected = trial(host, plain=True)
    print("expected, as with runc: ", expected)
    if expected[0] != [f"stored {SIZE} bytes, then end of file"]:
        raise NotSetUp("it does not work under runc")
    came = trial(host, plain=False)
    print("came, with nearwire-runc:", came)
    return came == expected


main(case)
