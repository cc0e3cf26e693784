"""Connections come back to rings when their VMs meet again. An idle one does so at its next use."""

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

# Uses only the first connection while a file exists, and otherwise every one.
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
print("one left", flush=True)
while os.path.exists(sys.argv[2]):
    use(connections[:1])
while True:
    use(connections)
"""


def test_connections_come_back_as_they_are_used(lab, folder):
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
    assert lab.totals()["shm_connections"] == 1, "the idle ones cost nothing"
    (folder / "enough").unlink()
    wait_for_rings(CONNECTIONS)
    carry(10 * CONNECTIONS)
    part_and_meet()
    wait_for_rings(CONNECTIONS)
    client.assert_running()
