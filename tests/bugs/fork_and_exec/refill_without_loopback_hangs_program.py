#!/usr/bin/python3
# Status: fixed
"""A server sends its last words and is killed, and its client's VM cannot dial itself. The client starts a command on the
socket, which blocks. The command may read the words or an error, but it must start.

In `control` the loopback link stays up.
"""

from rig.commands import nw
from rig.pair import CONTROL, run
from scenarios.last_words import client_of_killed_server


def main():
    client = client_of_killed_server()
    CONTROL or nw("lab", "exec", "--plain", "vm0", "--", "ip", "link", "set", "lo", "down")
    client.tell("done = subprocess.run('/bin/cat', stdin=c, capture_output=True, text=True)\n[done.stdout, done.returncode]")
    came = "a hang" if client.is_silent(30) else client.hear()
    print("came:", came)
    return came not in (["last words", 0], ["", 1])


run(main)
