"""Which path bulk takes."""

import random
import signal
import time
from subprocess import PIPE

import pytest
from harness import PYTHON, wait_until
from ordeal import CLIENT, PEERS, PORT, SERVER


def send(writer, reader, count, size):
    print(count, size, file=writer.stdin, flush=True)
    assert writer.stdout.readline(), reader.output()


@pytest.mark.parametrize("call", ["write", "writev", "sendfile"])
def test_a_long_write_arrives_whole(lab, folder, call):
    (folder / "original").write_bytes(random.randbytes(200_000_000))
    peer, where = (PYTHON, PEERS / "long_write.py"), (lab.addr(SERVER), PORT, folder / "original")
    receiver = lab.serve(SERVER, PORT, *peer, "receive", *where)
    lab.run(CLIENT, *peer, call, *where)
    receiver.finish()


def test_a_spliced_socket_takes_tcp(lab):
    peer, where = (PYTHON, PEERS / "splicer.py"), (lab.addr(SERVER), PORT)
    splicer = lab.serve(SERVER, PORT, *peer, "splice", *where)
    writer = lab.start(CLIENT, *peer, "write", *where, stdin=PIPE, stdout=PIPE)
    for _ in range(2):
        send(writer, splicer, 2000, 100)
        send(writer, splicer, 300, 100_000)
        send(writer, splicer, 1, 50_000_000)
        assert lab.totals()["shm_bytes"] == 0
        assert "spliced" in lab.cli("ss").stdout
        time.sleep(0.5)
    writer.stdin.close()
    splicer.finish()


def test_a_large_file_takes_tcp_only_beside_another(lab, folder):
    (folder / "file").write_bytes(random.randbytes(300_000))
    peer, where = (PYTHON, PEERS / "two_files.py"), (lab.addr(SERVER), PORT, folder / "file")
    reader = lab.serve(SERVER, PORT, *peer, "read", *where)
    writer = lab.start(CLIENT, *peer, "send", *where, stdin=PIPE, stdout=PIPE)

    def after_sending(files):
        print(files, file=writer.stdin, flush=True)
        assert writer.stdout.readline(), reader.output()
        return lab.cli("ss").stdout

    wait_until(lambda: after_sending(0).count(" shm ") >= 2, "rings")
    wait_until(lambda: after_sending(1) and lab.totals()["shm_bytes"] > 3_000_000, "files on a ring")
    assert "spliced" not in after_sending(1)
    wait_until(lambda: "spliced" in after_sending(2), "the second connection to take TCP")
    wait_until(lambda: after_sending(1).count("spliced") >= 2, "the first connection to take TCP too")
    writer.stdin.close()
    reader.finish()


def test_a_new_connection_takes_a_rings_worth_with_nobody_reading(lab):
    """Its pool is still small, and the kernel has had no reason to grow its send buffer."""
    peer, where = (PYTHON, PEERS / "first_burst.py"), (lab.addr(SERVER), PORT)
    lab.serve(SERVER, PORT, *peer, "answer", *where)
    with lab.on_rings(share=0):
        taken = int(lab.run(CLIENT, *peer, "write", *where).stdout)
    assert 800_000 < taken < 3_000_000


def test_a_burst_after_a_rest_takes_the_ring(lab):
    """A blocking reader that has waited half a second sleeps in the kernel."""
    peer, where = (PYTHON, PEERS / "splicer.py"), (lab.addr(SERVER), PORT)
    reader = lab.serve(SERVER, PORT, *peer, "read", *where)
    writer = lab.start(CLIENT, *peer, "write", *where, stdin=PIPE, stdout=PIPE)
    send(writer, reader, 2000, 100)
    with lab.on_rings(share=0.5):
        for _ in range(8):
            time.sleep(0.7)
            send(writer, reader, 1, 60_000)
    writer.stdin.close()
    reader.finish()


def test_an_event_loop_fills_its_ring_before_it_spills_for_a_reader_that_has_paused(lab):
    """While its reader is prompt, it uses only a small part of the ring."""
    peer, where = (PYTHON, PEERS / "splicer.py"), (lab.addr(SERVER), PORT)
    reader = lab.serve(SERVER, PORT, *peer, "read", *where)
    writer = lab.start(CLIENT, *peer, "loop", *where, stdin=PIPE, stdout=PIPE)
    size = 600_000

    def bytes_on_ring_during_a_pause():
        send(writer, reader, 20, size)
        send(writer, reader, 1, 100)  # or it would count as a stream, which has the whole ring
        reader.send_signal(signal.SIGSTOP)
        before = lab.totals()

        def since(key):
            return lab.totals()[key] - before[key]

        print(1, size, file=writer.stdin, flush=True)
        wait_until(lambda: since("shm_bytes") + since("tcp_bytes") > size, "the message to be sent")
        on_ring = since("shm_bytes")
        reader.send_signal(signal.SIGCONT)
        assert writer.stdout.readline(), reader.output()
        return on_ring

    # The first pauses make the pool grow, and a writer does not wait long for that.
    wait_until(lambda: bytes_on_ring_during_a_pause() > size, "a whole message to take the ring")
    writer.stdin.close()
    reader.finish()


# Each end sends a byte and then reads one, on one new connection after another.
IN_STEP = f"""
import os, socket, sys
listener = None if sys.argv[1:] else socket.create_server(("", {PORT}))
for _ in range(300):
    if os.fork() == 0:
        c = listener.accept()[0] if listener else socket.create_connection((sys.argv[1], {PORT}))
        c.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        for _ in range(200):
            try:
                c.send(b"x", socket.MSG_DONTWAIT)
            except BlockingIOError:
                print("refused", flush=True), c.send(b"x")
            c.recv(1)
        os._exit(0)
    assert os.wait()[1] == 0
"""


def test_tiny_segments_that_no_reply_acknowledges_leave_room(make_lab):
    """Now and then one direction stays on TCP, while the other has its ring."""
    lab = make_lab(1, 2)
    server = lab.serve("vm0", PORT, PYTHON, "-c", IN_STEP)
    said = lab.run("vm1", PYTHON, "-c", IN_STEP, lab.addr("vm0")).stdout + server.finish()
    assert "refused" not in said and lab.totals()["shm_bytes"] > 0
