"""Two Redis containers under podman, on the emulated machine."""

import ctypes
import os
import re
import socket
import subprocess
import tempfile
import time
from pathlib import Path

from rig.two_vms import NEARWIRE, sh, within

SYS_PIDFD_GETFD = 438
MOST_KEEPALIVES = 127


def start(runtime):
    os.environ.pop("NEARWIRE_LAB", None)
    os.chdir(tempfile.mkdtemp())
    sh(
        """mkdir image image/tmp
printf '[engine]\\ncgroup_manager="cgroupfs"\\nevents_logger="file"\\n[containers]\\nlog_driver="k8s-file"\\n' >/etc/containers/containers.conf
cp -L --parents /usr/bin/redis-server /usr/bin/redis-cli $(ldd /usr/bin/redis-server /usr/bin/redis-cli | grep -o '\\s/[^ ]*' | sort -u) image
tar -C image -c . | podman import -q - localhost/redis"""
    )
    subprocess.Popen([NEARWIRE, "agent"], stdout=subprocess.DEVNULL, stderr=open("log", "w"))
    assert within(30, Path("/run/nearwire/agent/control.sock").exists)
    run = f"podman --runtime {runtime} run -d"
    sh(f"{run} --name db --ip 10.88.0.10 localhost/redis /usr/bin/redis-server --protected-mode no")
    assert within(60, lambda: "Ready to accept" in sh("podman logs db"))
    sh(f"{run} --name client localhost/redis /usr/bin/redis-cli -h 10.88.0.10 -r -1 -i 0.05 incr x")
    time.sleep(3)
    return run


def make_client_patient():
    """redis-cli gives up after 30 s of silence, and an emulated checkpoint and restore can take longer.

    It goes on sending a keepalive every 5 s, but now for longer than the emulated machine may run.
    """
    pid = sh("podman inspect --format={{.State.Pid}} client")
    listing = sh(f"nsenter --net --target={pid} ss -Htnp state established dport 6379")
    number = re.search(rf"pid={pid},fd=(\d+)", listing)[1]
    process = os.pidfd_open(int(pid))
    with socket.socket(fileno=ctypes.CDLL(None).syscall(SYS_PIDFD_GETFD, process, int(number), 0)) as copy:
        copy.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPCNT, MOST_KEEPALIVES)
    os.close(process)
