#!/usr/bin/python3
# Status: fixed
"""A thread watches new connections with EPOLLRDHUP | EPOLLONESHOT. Another has their unread bytes handed back, by setting an option.
The watcher gets errors for healthy connections.

Control: the option is not set.
"""
from scenarios.watchers import watch_hand_backs

watch_hand_backs("EPOLLRDHUP | EPOLLONESHOT")
