#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how containers start, are registered and end, which needs no ring.
"""A non-root container whose program has a file capability (setcap cap_net_bind_service=+ep) and which runs
with no-new-privileges binds port 53 under runc, and gets EACCES under nearwire-runc. That is `ctr run`'s
default, and Kubernetes' allowPrivilegeEscalation: false with capabilities.add: [NET_BIND_SERVICE], as
CoreDNS's manifest has.

`control` leaves no-new-privileges out.
"""

import struct
from pathlib import Path

from rig.box import CONTROL, NotSetUp, main, run


SOURCE = r"""
#include <arpa/inet.h>
#include <errno.h>
#include <stdio.h>
#include <string.h>
int main(void) {
  struct sockaddr_in address = {AF_INET, htons(53)};
  int failed = bind(socket(AF_INET, SOCK_STREAM, 0), (void*)&address, sizeof address);
  printf("bind to port 53: %s\n", failed ? strerror(errno) : "done");
  return failed ? 1 : 0;
}
"""


def case(host):
    host.use_containerd()
    host.start_agent()
    run("gcc", "-xc", "-", "-o", host.folder / "server", input=SOURCE)
    capability = {"security.capability": struct.pack("<5I", 0x02000001, 1 << 10, 0, 0, 0)}
    files = {"server": ((host.folder / "server").read_bytes(), capability)}
    files |= {
        path[1:]: Path(path).read_bytes()
        for path in ("/lib64/ld-linux-x86-64.so.2", "/lib/x86_64-linux-gnu/libc.so.6")
    }
    image = "localhost/server:1"
    run("ctr", "image", "import", host.image(image, files, User="65532:65532"))
    options = ["--rm", "--cni"] + ["--allow-new-privs"] * CONTROL
    results = []
    for name, plain in ("runc", True), ("nearwire-runc", False):
        done = run(
            *host.ctr_words(name, *options, command=["/server"], plain=plain, image=image), check=False
        )
        results.append((done.returncode, done.stdout.strip()))
        print("expected, as with" if plain else "came, with", name, results[-1], done.stderr.strip())
    if results[0][0] != 0:
        raise NotSetUp("it does not work under runc")
    return results[0] == results[1]


main(case)
