#!/usr/bin/python3
# Status: fixed
"""A thread watches connections with EPOLLRDHUP. Another has their unread bytes handed back, by setting an option. The watcher is held
up for a moment as it leaves the kernel, here by a tracer, and then reports errors for healthy connections.

Control: the option is not set.
"""
from scenarios.watchers import SLOW_WAITS, watch_hand_backs

watch_hand_backs("EPOLLRDHUP", "be_slowed()", SLOW_WAITS)
