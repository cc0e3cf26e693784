#!/usr/bin/python3
# Status: open
# Fault: Another process puts a socket in a BPF map just as a hand-back refills it with an urgent byte or unacknowledged bytes. If the map redirects sends, the peer reads those bytes before it gets a reset.
# Harm: bytes
# Rank: 93
# Why: Only a send can refill a send queue, and short made-up segments delay the news of a crash.
"""As late_map_misdirects_hand_back.py, with an urgent byte behind the request."""

import socket

from rig.pair import run
from scenarios.mapped_refill import does_client_read_its_request

run(lambda: does_client_read_its_request(8, int(socket.MSG_OOB)))
