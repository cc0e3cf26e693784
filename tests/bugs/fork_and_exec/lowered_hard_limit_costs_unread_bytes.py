#!/usr/bin/python3
# Status: fixed
"""A vfork child makes a connection its input, and lowers its hard limit below the number that its parent has for it.
The next program gets an error in place of the unread ring bytes.

The child lowers the limit after the move, and on a second connection before it. In the control the limit stays above.
"""

from rig.pair import CONTROL, End, connect, load_library, need_ring_bytes, run

NUMBER = 300
LAUNCH = """
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>
int launch(int input, int output, int most, int lowers_first) {
  struct rlimit limit = {most, most};
  if (vfork()) return wait(0);
  if (lowers_first) setrlimit(RLIMIT_NOFILE, &limit);
  dup2(input, 0), dup2(output, 1), close(input);
  if (!lowers_first) setrlimit(RLIMIT_NOFILE, &limit);
  _exit(execl("/usr/bin/head", "head", "-c6", NULL));
}
"""


def read_by_next_program(lowers_first):
    launcher, peer = End("vm0"), End("vm1")
    load_library(launcher, LAUNCH)
    launcher("pipe = os.pipe()\nothers = [os.dup(0) for _ in range(NUMBER)]\n0")
    connect(launcher, peer)
    launcher("for other in others: os.close(other)\n0")
    peer("c.send(b'unread')"), need_ring_bytes(launcher)
    launcher(f"library.launch(c.fileno(), pipe[1], {1024 if CONTROL else NUMBER // 2}, {lowers_first})")
    return launcher("os.close(pipe[1])\nos.read(pipe[0], 9).decode()")


def main():
    came = [read_by_next_program(lowers_first) for lowers_first in (False, True)]
    print("the next programs read", came)
    return came != ["unread"] * 2


run(main)
