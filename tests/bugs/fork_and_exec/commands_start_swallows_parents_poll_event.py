#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what the library does to a process and its children, with or without rings.
"""A program's mount table changes, and it runs a command that inherits its descriptor of that table. Its own poll then misses the change.

`control` runs no command.
"""

from rig.pair import CONTROL, End, run


def main():
    end = End("vm0", ["unshare", "--mount"])
    end("table, watch = os.open('/proc/self/mounts', os.O_RDONLY), select.poll()\nwatch.register(table, select.POLLPRI)")
    end("assert ctypes.CDLL(None).mount(b'none', b'/dev/shm', b'tmpfs', 0, None) == 0\nos.set_inheritable(table, True)")
    CONTROL or end("os.system('true')")
    print("events:", events := end("len(watch.poll(0))"))
    return events != 1


run(main)
