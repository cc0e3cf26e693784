"""A guest talks to the real agent from inside any namespaces, and to nobody else."""

import subprocess

from agent_helpers import ECHO_PEER, PORT, wait_for_path
from harness import NEARWIRE, PYTHON, Lab

AS_NOBODY = ["setpriv", "--reuid", "nobody", "--regid", "nogroup", "--clear-groups"]

# Prints how many descriptors its first caller sends. It answers a challenge as best it can.
IMPOSTOR = """
import socket
door = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
door.bind("\\0nearwire-agent")
door.listen()
print("listening", flush=True)
caller, count = door.accept()[0], 0
while (message := socket.recv_fds(caller, 100, 8))[0]:
    count += len(message[1])
    caller.send(message[0])
print("descriptors:", count)
"""


def test_a_program_in_a_user_namespace_where_root_is_unknown_gets_rings(lab):
    lab.start("vm1", PYTHON, ECHO_PEER, PORT).wait_for_output("listening")
    confine = [*AS_NOBODY, "unshare", "--map-root-user", "--pid", "--fork", "--kill-child"]
    command = [PYTHON, "-c", ECHO_PEER.read_text(), PORT, lab.addr("vm1")]
    client = lab.start("vm0", *confine, *command, stdin=subprocess.PIPE)
    wait_for_path(lab, "vm0", "shm")
    client.finish()


def test_an_unprivileged_listener_outside_the_pid_namespace_is_sent_nothing():
    with Lab(1, 2, up_args=["--no-agents"]) as lab:
        impostor = lab.start("vm0", *AS_NOBODY, PYTHON, "-c", IMPOSTOR, plain=True)
        impostor.wait_for_output("listening")
        lab.start("vm1", PYTHON, ECHO_PEER, PORT).wait_for_output("listening")
        confine = ["unshare", "--pid", "--fork", "--kill-child", NEARWIRE, "run", "--"]
        command = [*confine, PYTHON, ECHO_PEER, PORT, lab.addr("vm1")]
        client = lab.start("vm0", *command, plain=True, stdin=subprocess.PIPE)
        assert impostor.finish().endswith("descriptors: 0\n")
        client.finish()
