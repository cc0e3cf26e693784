#!/usr/bin/python3
# Status: fixed
"""A VM's link and --pid go between two workers of its host's agent. Its program dies only once the new worker has begun
to look for channels, which strace makes sure of. The reset from the VM's next run must not read as an end of file.

`control`: the program dies first.
"""

import os
import signal
import subprocess
import time

from rig.hosts import CONTROL, Host, Vm, need, run, sh


def case():
    host = Host(1, peers=())
    client, server = Vm("client", host, "10.0.0.1").add(), Vm("server", host, "10.0.0.2").add()
    next_run = Vm("server", host)
    server("serve()")
    need(client("dial('late', '10.0.0.2', 100, on_rings=True)") == "ok", "no answer")
    host.agent.send_signal(signal.SIGSTOP)
    os.kill(host.worker(), signal.SIGKILL)
    sh(f"ip -n {host.ns} link set {server.link} down")
    CONTROL and server.program.kill()
    server.process.kill(), server.process.wait()
    next_run.gain("10.0.0.2"), next_run.sh(f"ip link set eth0 address {server.mac}")
    words = ["strace", "-f", "-qq", "-epidfd_getfd", "-esignal=none", "-einject=pidfd_getfd:delay_enter=700ms:when=1"]
    tracer = subprocess.Popen([*words, f"-p{host.agent.pid}"], stderr=subprocess.PIPE)
    while "TracerPid:\t0\n" in open(f"/proc/{host.agent.pid}/status").read():
        need(tracer.poll() is None, "strace did not attach")
        time.sleep(0.01)
    host.agent.send_signal(signal.SIGCONT)
    tracer.stderr.read(1)
    server.program.kill()
    time.sleep(1)
    tracer.terminate()
    host.nw("vm list")
    time.sleep(1)
    client("block('late')")
    end = client("outcome('late', 15)")
    print("expected: ECONNRESET; came:", end)
    return "ECONNRESET" in str(end)


run(case)
