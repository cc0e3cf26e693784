#!/usr/bin/python3
# Open, now and then: the guest's copies of a listener come and go at that number.
"""A dup2 onto a high number that the program has never used gives EBUSY while a pool of threads accepts connections.

Control: no connection comes.
"""
from listeners import dup2_beside_acceptors

dup2_beside_acceptors(retries_ebusy=False)
