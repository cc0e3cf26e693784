#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a thread that waits in accept, which needs no ring.
"""A blocking accept is stopped just after it wakes, in a process whose limit leaves Nearwire no descriptor. Another
thread closes the listener, and the accept takes a connection of the next one with that number.

Control: the listener stays open.
"""
from scenarios.listeners import close_under_stopped_accept

close_under_stopped_accept("setrlimit(RLIMIT_NOFILE, &(struct rlimit){64, 64})", close_may_wait=True)
