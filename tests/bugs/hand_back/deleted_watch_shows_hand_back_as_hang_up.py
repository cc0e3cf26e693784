#!/usr/bin/python3
# Status: fixed
"""A thread watches connections with EPOLLRDHUP, and is held up as it leaves the kernel. Another has their unread bytes handed back,
and deletes every other registration at once. The rest all have the same data. The watcher reports errors for healthy connections.

Control: the option is not set.
"""
from scenarios.watchers import SLOW_WAITS, watch_hand_backs

DELETE = "if (round % 2) epoll_ctl(set, EPOLL_CTL_DEL, s, 0)"
watch_hand_backs("EPOLLRDHUP", "be_slowed()", SLOW_WAITS, data="round % 2 ? s : 0", afterwards=DELETE)
