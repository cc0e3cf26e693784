#!/usr/bin/python3
# Status: fixed
"""A map takes a socket in the middle of a hand-back. The client must not read its own request."""

from rig.pair import run
from scenarios.mapped_refill import does_client_read_its_request

run(lambda: does_client_read_its_request(1000))
