#!/usr/bin/python3
# Status: fixed
"""As late_map_misdirects_hand_back.py, with an urgent byte behind the request."""

import socket

from rig.pair import run
from scenarios.mapped_refill import does_client_read_its_request

run(lambda: does_client_read_its_request(8, int(socket.MSG_OOB)))
