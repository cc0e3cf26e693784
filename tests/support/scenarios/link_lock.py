"""An agent beside a holder of the kernel's lock on links. That lock is the whole machine's, so use the emulator."""

import os
import subprocess
import tempfile
from pathlib import Path

from rig.agent import Agent
from rig.two_vms import NEARWIRE, line, sh, within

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


class Host(Agent):
    """It has discovered one VM, and has then left."""

    def __init__(self, **variables):
        self.folder = Path(tempfile.mkdtemp())
        self.state, self.log, config = (self.folder / name for name in ("state", "log", "agent.toml"))
        subprocess.run(["gcc", "-xc", "-", "-o", self.folder / "holder"], input=HOLDER, check=True)
        sh("ip link set lo up; ip netns add vm")
        config.write_text("[discovery]\nenabled = true\n")
        command = [NEARWIRE, "agent", "--state-dir", self.state, "--config", config]
        self.agent = subprocess.Popen(command, stderr=self.log.open("w"), env=os.environ | variables)
        assert self.obeys("agent", "leave"), self.log.read_text()

    def obeys(self, *words):
        return within(120, lambda: self.ask(*words, check=False).returncode == 0)

    def hold_lock(self):
        self.holder = subprocess.Popen([self.folder / "holder"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert line(self.holder) == "held"

    def free_lock(self):
        self.holder.stdin.close(), self.holder.wait()

    def make_worker_wait(self):
        """Returns the command that it is serving, and the kernel's function in which it waits."""
        worker = Path(f"/proc/{self.worker()}")
        self.hold_lock()
        undoing = subprocess.Popen([NEARWIRE, "agent", "leave", "--undo", "--state-dir", self.state])
        assert within(120, lambda: "netlink" in (worker / "stack").read_text()), "the worker does not wait for the lock"
        print("the worker waits in", function := (worker / "wchan").read_text())
        return undoing, function

    def stop(self):
        self.agent.terminate(), self.agent.wait()
