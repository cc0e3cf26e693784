#!/usr/bin/python3
"""One thread has dup2 take a high number just as the guest makes a descriptor there for another. The guest then uses the
program's file, and closes it.

Control: no connection comes.
"""
from listeners import dup2_beside_acceptors

dup2_beside_acceptors(retries_ebusy=True)
