#!/usr/bin/python3
# Status: fixed
# Needs: debian-kernel
"""Somebody holds the kernel's lock on links while discovery lists a VM's addresses. The supervisor takes the waiting
worker for hung, and kills it. That lock is the whole machine's, so this runs in the emulator.

Control: the lock is let go as soon as the worker waits for it.
"""

import subprocess
import tempfile
import time
from pathlib import Path

from rig.agent import Agent
from rig.two_vms import CONTROL, NEARWIRE, line, sh, verdict, within

# SIOCGIFCONF writes its answer with the lock held, and here to a page that comes only when the input ends.
HOLDER = b"""
#include <linux/userfaultfd.h>
#include <net/if.h>
#include <pthread.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>
void* list(void* page) {
  ioctl(socket(AF_INET, SOCK_DGRAM, 0), SIOCGIFCONF, &(struct ifconf){4096, {page}});
  return 0;
}
int main(void) {
  int faults = syscall(SYS_userfaultfd, 0);
  char* page = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  struct uffdio_api api = {UFFD_API};
  struct uffdio_register range = {{(long)page, 4096}, UFFDIO_REGISTER_MODE_MISSING};
  struct uffd_msg fault;
  pthread_t thread;
  if (ioctl(faults, UFFDIO_API, &api) || ioctl(faults, UFFDIO_REGISTER, &range)) return 1;
  pthread_create(&thread, 0, list, page);
  return read(faults, &fault, sizeof fault) < 0 || write(1, "held\\n", 5) < 0 || read(0, &fault, 1) < 0;
}
"""

folder = Path(tempfile.mkdtemp())
subprocess.run(["gcc", "-xc", "-", "-o", folder / "holder"], input=HOLDER, check=True)
sh("ip link set lo up; ip netns add vm")
(folder / "agent.toml").write_text("[discovery]\nenabled = true\n")
host, log = Agent(), folder / "log"
host.state = folder / "state"
state = ["--state-dir", host.state]
host.agent = subprocess.Popen([NEARWIRE, "agent", *state, "--config", folder / "agent.toml"], stderr=log.open("w"))
assert within(120, lambda: host.ask("agent", "leave", check=False).returncode == 0), log.read_text()
worker = Path(f"/proc/{host.worker()}")

holder = subprocess.Popen([folder / "holder"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
assert line(holder) == "held"
undoing = subprocess.Popen([NEARWIRE, "agent", "leave", "--undo", *state])
assert within(120, lambda: "netlink" in (worker / "stack").read_text()), "the worker does not wait for the lock"
print("the worker waits in", function := (worker / "wchan").read_text())
time.sleep(0 if CONTROL else 4)  # A hung worker has 2.2 s.
holder.stdin.close(), holder.wait(), undoing.wait()
assert within(120, lambda: host.ask("status", check=False).returncode == 0), log.read_text()
kills = [each for each in log.read_text().splitlines() if "worker_hung" in each and function in each]
print("expected: no kill\ncame:    ", kills)
host.agent.terminate(), host.agent.wait()
verdict(not kills)
