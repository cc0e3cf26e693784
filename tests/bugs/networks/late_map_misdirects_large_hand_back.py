#!/usr/bin/python3
# Status: fixed
"""As late_map_misdirects_hand_back.py, with more bytes than one segment holds."""

from rig.pair import run
from scenarios.mapped_refill import does_client_read_its_request

run(lambda: does_client_read_its_request(70_000))
