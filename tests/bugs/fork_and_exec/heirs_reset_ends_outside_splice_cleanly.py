#!/usr/bin/python3
# Status: fixed
"""A killed writer's child resets a connection whose ring is gone. A `splice` outside Nearwire must not read a clean end."""

from rig.pair import run
from scenarios.heirs_reset import result_of_splice

run(lambda: result_of_splice(is_outside_nearwire=True) != "ECONNRESET")
