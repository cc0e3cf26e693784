"""Connections come back to rings when their VMs meet again, without each having to be used first."""

from harness import PYTHON, wait_until

PORT = 7310
CONNECTIONS = 100

SERVER = f"""
import select, socket
listener = socket.create_server(("", {PORT}), backlog={CONNECTIONS})
connections = [listener.accept()[0] for _ in range({CONNECTIONS})]
while True:
    for connection in select.select(connections, [], [])[0]:
        connection.sendall(connection.recv(1))
"""

# Uses every connection until a file appears, and from then on only the first.
CLIENT = f"""
import os, socket, sys, time
connections = [socket.create_connection((sys.argv[1], {PORT})) for _ in range({CONNECTIONS})]
def use(some):
    for connection in some:
        connection.sendall(b"x")
        assert connection.recv(1) == b"x"
    time.sleep(0.001)
while not os.path.exists(sys.argv[2]):
    use(connections)
use(connections)
print("one left", flush=True)
while True:
    use(connections[:1])
"""


def test_one_busy_connection_brings_back_those_that_were_in_use(lab, folder):
    lab.serve("vm0", PORT, PYTHON, "-c", SERVER)
    client = lab.start("vm1", PYTHON, "-c", CLIENT, lab.addr("vm0"), folder / "enough")

    def wait_for_rings(count):
        wait_until(lambda: lab.totals()["shm_connections"] == count, f"{count} connections on rings")

    def carry(count):
        goal = lab.totals()["shm_bytes"] + count
        wait_until(lambda: lab.totals()["shm_bytes"] > goal, "bytes on rings")

    def part_and_meet():
        lab.migrate("vm1", "host1")
        lab.migrate("vm1", "host0")
        carry(500)

    wait_for_rings(CONNECTIONS)
    carry(10 * CONNECTIONS)
    (folder / "enough").touch()
    client.wait_for_output("one left")
    part_and_meet()
    wait_for_rings(CONNECTIONS)
    # They have carried nothing since, so they cost the agent no more.
    part_and_meet()
    assert lab.totals()["shm_connections"] == 1
    client.assert_running()
