#!/usr/bin/python3
# Status: fixed
"""A server sends its last words and is killed. A forked child of its client must read them, and then an end of file.
The child first passes the socket on, or has become another user. Or the client has been killed too, while the agent is paused.

In `control` the server closes the connection first.
"""

from rig.commands import nw
from rig.pair import CONTROL, run
from scenarios.last_words import client_of_killed_server, is_cut


def after_second_kill():
    client = client_of_killed_server(not CONTROL)
    nw("lab", "pause", "host0")
    client("os.fork() and os.kill(os.getpid(), signal.SIGKILL)"), client.p.wait()
    client.tell("read(c)"), client.is_silent(3)
    nw("lab", "resume", "host0")
    return client.hear()


def main():
    calls = "passed", "lambda: os.setuid(65534) or read(c)", "lambda: os.setuid(65534) or passed()"
    cut = [is_cut(call, client_of_killed_server(not CONTROL)(f"start_child({call})()")) for call in calls]
    return is_cut("after a second kill", after_second_kill()) or any(cut)


run(main)
