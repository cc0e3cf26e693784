"""Stops a program at a chosen system call, as a debugger would."""

import ctypes
import os
import signal
from pathlib import Path

ptrace = ctypes.CDLL(None).ptrace
ptrace.argtypes = [ctypes.c_long] * 4
CONTINUE, STEP, DETACH, TO_CALL, EVENT_MESSAGE, SEIZE, INTERRUPT = 7, 9, 17, 24, 0x4201, 0x4206, 0x4207
FOLLOW_VFORK, VFORK_EVENT, ANY_CHILD = 4, 2, 0x40000000


def wait_for(pid):
    return os.waitpid(pid, ANY_CHILD)[1]


def seize(pid, options=0):
    if ptrace(SEIZE, pid, 0, options) != 0 or ptrace(INTERRUPT, pid, 0, 0) != 0:
        raise OSError("cannot trace the program")
    wait_for(pid)


def let_go(pid):
    ptrace(DETACH, pid, 0, 0)


def run_to_call(pid, is_wanted):
    """For a stopped program. `is_wanted` gets a call's number and arguments, as it begins and as it ends."""
    while ptrace(TO_CALL, pid, 0, 0) == 0 and os.WIFSTOPPED(wait_for(pid)):
        if is_wanted(*(int(word, 0) for word in Path(f"/proc/{pid}/syscall").read_text().split())):
            return
    raise OSError("the program did not make the call")


def stop_vfork_child(pid, begin, is_wanted):
    """`begin` has the program make the child. Returns that, stopped at the call that is wanted."""
    seize(pid, FOLLOW_VFORK)
    begin()
    while ptrace(CONTINUE, pid, 0, 0) == 0 and wait_for(pid) >> 16 != VFORK_EVENT:
        pass
    child = ctypes.c_long()
    ptrace(EVENT_MESSAGE, pid, 0, ctypes.addressof(child))
    let_go(pid)
    wait_for(child.value)
    run_to_call(child.value, is_wanted)
    return child.value


def kill_vfork_child(pid, begin, is_wanted, instructions=0):
    """So many instructions after that call."""
    child = stop_vfork_child(pid, begin, is_wanted)
    for _ in range(instructions):
        ptrace(STEP, child, 0, 0)
        wait_for(child)
    os.kill(child, signal.SIGKILL)
    wait_for(child)
