"""The agents' totals count every byte that a process writes around a migration."""

from subprocess import PIPE

from harness import PYTHON, wait_until

PORT = 7000
SINK = f"""
import socket
connection = socket.create_server(("", {PORT})).accept()[0]
while connection.recv(65536):
    pass
"""
# The option keeps it on the direct path. After its cue, a call that writes nothing hears of the migration.
# The one write that follows is its last.
LAST_WRITE = f"""
import select, socket, sys
connection = socket.create_connection((sys.argv[1], {PORT}))
for _ in range(100):
    connection.send(b"x")
connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 2)
for _ in range(100):
    connection.send(b"x")
print("warm", flush=True)
input()
socket.socket().close()
select.select([connection], [], [], 0)
connection.send(bytes(10_000))
"""


def test_a_last_write_after_a_migration_is_counted(make_lab):
    lab = make_lab(2, 2)
    sink = lab.serve("vm0", PORT, PYTHON, "-c", SINK)
    writer = lab.start("vm1", PYTHON, "-c", LAST_WRITE, lab.addr("vm0"), stdin=PIPE)
    writer.wait_for_output("warm")
    lab.migrate("vm1", "host1")
    print(file=writer.stdin, flush=True)
    writer.finish()
    sink.finish()

    def counted():
        totals = lab.totals()
        return totals["shm_bytes"] + totals["tcp_bytes"]

    wait_until(lambda: counted() == 10_200, "every byte to be counted")
