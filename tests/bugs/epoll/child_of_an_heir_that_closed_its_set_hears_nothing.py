#!/usr/bin/python3
# Status: fixed
"""A server's epoll set goes through exec to a program that starts a child, closes the set and lives on. That child
waits on the set, and never hears of a new connection's ring bytes.

Control: the program keeps the set.
"""

from rig.ends import run
from scenarios.heirs import client, hears_of_new_connection, outsider  # noqa: F401 (`run` finds the client here)

HEIR = """
import os, select
if not os.fork():
    input()
    print(len(select.epoll.fromfd({0}).poll(0)), flush=True)
    os._exit(0)
{1} and os.close({0})
print("ready", flush=True)
os.wait()
"""


def server(s, trigger):
    return hears_of_new_connection(s, lambda loop: outsider(HEIR.format(loop, trigger), loop))


run(lambda said: said == "events: 1")
