#!/usr/bin/python3
# Status: fixed
"""A server has "first " unread in its ring, and "second" behind that on TCP. One thread closes the connection, and
loses its core just before the system call. Another then forks a reader, spawns one, or reads. It may find the
descriptor closed, or get every byte, but it must not get "second" alone.

In `control` the close is over first.
"""

import os

import tracing
from rig.pair import CONTROL, End, connect, load_library, need_ring_bytes, run
from rig.verdict import need
from scenarios.held_threads import Held, on_cue  # noqa: F401

CLOSE, DUP2 = 3, 33
SOURCE = """
#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>
extern char** environ;
static char bytes[64];
int by_read(int socket, int output) {
  long count = read(socket, bytes, sizeof bytes);
  return count > 0 && write(output, bytes, count);
}
int by_recvmsg(int socket, int output) {
  long count = recvmsg(socket, &(struct msghdr){.msg_iov = &(struct iovec){bytes, sizeof bytes}, .msg_iovlen = 1}, 0);
  return count > 0 && write(output, bytes, count);
}
int by_fork(int socket, int output) {
  if (fork() == 0) _exit(by_read(socket, output));
  return wait(0);
}
int by_spawn(int socket, int output) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, socket, 0);
  posix_spawn_file_actions_adddup2(&actions, output, 1);
  return posix_spawn(0, "/bin/cat", &actions, 0, (char*[]){"cat", 0}, environ) || wait(0);
}
"""


def all_in(pipe):
    os.close(pipe[1])
    return os.read(pipe[0], 64).decode()


def skips_bytes(reader, closing="os.close(number)", before="0"):
    server, client = End("vm0"), End("vm1")
    load_library(server, SOURCE)
    connect(server, client)
    client("c.send(b'first ')")
    need_ring_bytes(server)
    client("c.sendto(b'second', c.getpeername())")  # with an address, it goes over TCP
    client("c.shutdown(socket.SHUT_WR)")
    number = server("pipe = os.pipe(); nothing = os.open('/dev/null', os.O_RDONLY); number = c.detach()\nnumber")
    server(before)
    closer = Held(server, closing)
    closer.run_to(lambda call, *words: (call, words[0]) == (CLOSE, number) or (call, words[1]) == (DUP2, number))
    CONTROL and closer.result()
    server.tell(f"read = background(lambda: library.{reader}(number, pipe[1]))\nread(1)")
    server.is_silent(2)  # for a read that must not come yet
    tracing.let_go(closer.thread)
    server.hear()
    need("BLOCKED" not in (closer.result(), server("read(15)")), "a call did not end")
    got = server("all_in(pipe)")
    print(f"{reader} beside {closing} got {got!r}")
    server.kill(), client.kill()
    return not "first second".startswith(got)


def main():
    return any(
        [
            skips_bytes("by_fork"),
            skips_bytes("by_spawn"),
            skips_bytes("by_read"),
            skips_bytes("by_recvmsg", before="os.dup(number)"),
            skips_bytes("by_read", "os.dup2(nothing, number)"),
        ]
    )


run(main)
