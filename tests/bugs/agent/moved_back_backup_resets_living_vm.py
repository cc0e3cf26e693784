#!/usr/bin/python3
# Status: fixed
"""The state folder is copied with `cp -a`. A VM then migrates away and back, so that it has a new --pid. Later the
agent is stopped, the copy is moved into place with `mv`, and the agent is started. It takes the VM for crashed, and
resets the healthy connections of its programs. It knows a restored pulse only by its time of change, which `mv` keeps.

With `plain`, the copy does not keep the files' times.
`control`: the copy is put back with `cp -a`.
"""

import sys
import time

from rig.hosts import CONTROL, Host, Vm, need, run, sh


def migrate(vm, target):
    source, process = vm.host, vm.process
    source.nw(f"vm depart {vm.name}")
    vm.new_process(), vm.move_link(target), vm.arrive()
    source.nw(f"vm remove {vm.name}")
    process.kill(), process.wait()
    time.sleep(1)


def back_up(folder):
    """Of the files, a moment after the last pulse. The drafts come and go, and the socket is of no use."""
    files = f"$(find {folder} -maxdepth 1 -type f,l ! -name '*.new')"
    pulse = f"cat {folder}/fleet.pulse {folder}/live/fleet.pulse 2>/dev/null; true"
    sh("mkdir /run/backup")
    last = sh(pulse)
    while sh(pulse) == last:
        time.sleep(0.02)
    time.sleep(0.1)
    sh(f"until cp {'-P' if 'plain' in sys.argv else '-a'} {files} /run/backup; do :; done")
    need(sh("cat /run/backup/invocation.json"), "no backup")


def case():
    one, two = Host(1), Host(2)
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", one, "10.0.0.2").add()
    server("serve()")
    need(client("dial('c', '10.0.0.2', 50, on_rings=True)") == "ok", "the connection does not work")
    time.sleep(1.5)
    back_up(one.state)
    migrate(server, two), migrate(server, one)
    need(client("talk('c', 50)") == "ok", "the connection has not survived the migrations")
    one.stop()
    sh(f"rm -r {one.state}; {'cp -a' if CONTROL else 'mv'} /run/backup {one.state}")
    one.start()
    time.sleep(3)
    answer = client("talk('c', 50)")
    print(f"expected: ok\ncame:     {answer}")
    return answer == "ok"


run(case)
