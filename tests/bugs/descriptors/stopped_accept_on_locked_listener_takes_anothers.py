#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a thread that waits in accept, which needs no ring.
"""A blocking accept on a listener that the program has locked is stopped just after it wakes. Another thread closes the
listener, and the accept takes a connection of the next one with that number.

Control: the listener stays open.
"""
from scenarios.listeners import close_under_stopped_accept

close_under_stopped_accept("lockf(first, F_LOCK, 0)", close_may_wait=True)
