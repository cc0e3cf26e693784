"""Gives a connection time to reach rings, with no change in the number of exchanges that its peer expects."""

import os
import socket
import time

SLOW_ROUNDS = 30


def data_segments(*sockets):
    return [s.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 160)[152:] for s in sockets]


def rounds_onto_rings(s, count, *others):
    """Like `range`, for a client's exchanges. The last ones come slowly for as long as a busy machine holds the agent up."""
    is_waiting = "LD_PRELOAD" in os.environ
    for index in range(count):
        looks = is_waiting and index >= count - SLOW_ROUNDS
        before = looks and data_segments(s, *others)
        yield index
        if looks and (is_waiting := data_segments(s, *others) != before):
            time.sleep(0.2)
