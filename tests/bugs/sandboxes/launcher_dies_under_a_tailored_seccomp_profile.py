#!/usr/bin/python3
# Status: fixed
# Ringless: It checks that a confined program runs as without Nearwire, which needs no ring.
"""A Go container has a seccomp profile that allows the calls of its program and of runc, as profile
recorders make them. It runs under runc. Under nearwire-runc it never starts: it exits with 127 and no
message if other calls give an error, and dies of SIGSYS (159) if they kill. The manual says that the
wrapper reads the profile, and that the program then runs on TCP.

`control` uses podman's default profile.
"""

import json
import re
from pathlib import Path

from rig.box import CONTROL, NotSetUp, main, run


SOURCE = 'package main\nimport "fmt"\nfunc main() { fmt.Println("ok") }\n'
# What runc calls after it has installed the filter, and what Go's runtime calls only at times.
OTHERS = """capget capset chdir close epoll_ctl epoll_pwait execve exit_group faccessat2 fchown fcntl fstat fstatfs futex
getcwd getdents64 getpid getppid nanosleep newfstatat openat prctl read rt_sigreturn setgid setgroups setuid setrlimit
prlimit64 write tgkill sched_yield madvise munmap""".split()


def case(host):
    host.use_podman()
    host.start_agent()
    (host.folder / "main.go").write_text(SOURCE)
    run(
        "env",
        "CGO_ENABLED=0",
        "HOME=/run",
        "go",
        "build",
        "-o",
        host.shared / "program",
        host.folder / "main.go",
        timeout=80,
    )
    run("strace", "-f", "-o", "/run/calls", host.shared / "program")
    calls = sorted({*re.findall(r"^\d+ +(\w+)\(", Path("/run/calls").read_text(), re.M), *OTHERS})
    right = True
    for action in "SCMP_ACT_ERRNO", "SCMP_ACT_KILL_PROCESS":
        profile = {"defaultAction": action, "syscalls": [{"names": calls, "action": "SCMP_ACT_ALLOW"}]}
        Path("/run/profile.json").write_text(json.dumps(profile))
        options = ["--rm", "--security-opt=no-new-privileges"] + [
            "--security-opt=seccomp=/run/profile.json"
        ] * (not CONTROL)
        runs = [
            host.podman_run(*options, command=["/shared/program"], plain=plain, check=False)
            for plain in (True, False)
        ]
        expected, came = [(done.returncode, done.stdout) for done in runs]
        print(f"{action}: expected, as with runc: {expected}; came: {came} {runs[1].stderr}")
        if expected != (0, "ok\n"):
            raise NotSetUp("it does not work under runc")
        right &= came == expected
    return right


main(case)
