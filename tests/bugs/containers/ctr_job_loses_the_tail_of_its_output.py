#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how containers start, are registered and end, which needs no ring.
"""Under `ctr run --rm --cni`, a job writes 2 MB to a reader that takes 500 kB a second, closes, and exits
with 0. With runc its kernel goes on sending, since a namespace lasts until its sockets are done, and the
reader gets every byte and an end of file. With nearwire-runc the reader gets a part and then ECONNRESET.

`control` keeps the job's container running after its close.
"""

from rig.box import CONTROL, PYTHON, Process, NotSetUp, main, run, until


SIZE = 2_000_000
READER = """
import socket, time
listener = socket.create_server(("", 7000))
print("listening")
peer, count = listener.accept()[0], 0
try:
    while data := peer.recv(10000):
        count += len(data)
        time.sleep(len(data) / 500000)
    print("read", count, "bytes, then end of file")
except OSError as error:
    print("read", count, "bytes, then", error)
"""
JOB = f"""
import socket, sys, time
peer = socket.create_connection((sys.argv[1], 7000))
peer.sendall(bytes({SIZE}))
peer.close()
time.sleep({6 if CONTROL else 0})
"""


def trial(host, plain, address):
    reader = Process(
        *host.ctr_words(f"reader-{plain}", "--rm", "--cni", command=[*PYTHON, READER], plain=plain)
    )
    reader.expect("listening")
    run(*host.ctr_words(f"job-{plain}", "--rm", "--cni", command=[*PYTHON, JOB, address], plain=plain))
    until(lambda: "then" in reader.output(), "", 15, fatal=False)
    return next((line for line in reader.output().splitlines() if "then" in line), "nothing")


def case(host):
    host.use_containerd()
    host.start_agent()
    expected = trial(host, True, "10.22.0.2")
    print("expected, as with runc:  ", expected)
    if expected != f"read {SIZE} bytes, then end of file":
        raise NotSetUp("it does not work under runc")
    came = trial(host, False, "10.22.0.4")
    print("came, with nearwire-runc:", came)
    return came == expected


main(case)
