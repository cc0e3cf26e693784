#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a thread that waits in accept, which needs no ring.
"""A thread's blocking accept has been woken by a connection, and a tracer stops it just then. Another thread closes
the listener, and the next listener gets its number. The accept then takes that one's connection.

Control: the listener stays open.
"""
from scenarios.listeners import close_under_stopped_accept

close_under_stopped_accept()
