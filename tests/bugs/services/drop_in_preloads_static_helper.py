#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how a service or its agent starts and stops, which needs no ring.
# Needs: installed
"""A unit's ExecStartPost is a static launcher, which starts a server like inetd in a chroot. The drop-in gives it
LD_PRELOAD, so that server's clients read the linker's complaint.

`control` links the launcher dynamically.
"""

from rig.box import CONTROL, Systemd, main, run, until

LAUNCHER = """
#include <unistd.h>
int main(int count, char** words) { if (!fork() && !chroot(words[1]) && !chdir("/")) execv(words[2], words + 2); }
"""
HELPER = '/launch /jail /usr/bin/socat TCP4-LISTEN:7000,fork "EXEC:/bin/echo hello,nofork,stderr"'


def case(host):
    machine = Systemd(host)
    run("gcc", "-xc", "-", "-o", machine.root / "launch", *["-static"] * (not CONTROL), input=LAUNCHER)
    machine.shell("mkdir -p /jail/usr; cd /jail; ln -s usr/lib usr/lib64 usr/bin .; mount --rbind /usr usr")
    machine.add_service("greeter", f"[Service]\nExecStart=/bin/sleep infinity\nExecStartPost={HELPER}\n", drop_in=True)
    machine.shell("systemctl start greeter")
    came = until(lambda: machine.shell("socat -u TCP4:127.0.0.1:7000 -", check=False).stdout, "an answer")
    print(f"expected: 'hello\\n'\ncame:     {came!r}")
    return came == "hello\n"


main(case)
