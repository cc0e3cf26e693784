#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what the programs for tickets do to a call outside Nearwire.
"""Another vendor's cgroup program answers `SO_ORIGINAL_DST`, which the kernel has refused. It comes after the tickets, and
leaves the length alone. Its answer must reach the caller.
"""

import json
import tempfile

from rig.commands import nw, run as command
from rig.pair import End, run

PROGRAM = """#include <linux/bpf.h>
__attribute__((section("cgroup/getsockopt"), used)) int answer(struct bpf_sockopt* call) {
  unsigned* word = call->optval;
  if (call->optlen > 4096) *(volatile int*)&call->optlen = 0;
  if (call->level != 0 || call->optname != 80 || (void*)(word + 1) > call->optval_end) return 1;
  *word = 42;
  *(volatile int*)&call->retval = 0;
  return 1;
}
"""
ATTACH = """mount -t bpf none /sys/fs/bpf; bpftool prog load "$1" /sys/fs/bpf/answer
bpftool cgroup attach "$2" getsockopt pinned /sys/fs/bpf/answer multi"""


def main():
    headers = "-I/usr/include/" + command("cc", "-print-multiarch").stdout.strip()
    with tempfile.NamedTemporaryFile() as built:
        command("clang", "-O2", "-target", "bpf", headers, "-xc", "-c", "-", "-o", built.name, input=PROGRAM)
        command("unshare", "--mount", "sh", "-ec", ATTACH, "sh", built.name, json.loads(nw("lab", "list", "--json"))["cgroup"])
    print("expected: 42\ncame:    ", came := End("vm0")("socket.socket().getsockopt(0, 80)"))
    return came != 42


run(main)
