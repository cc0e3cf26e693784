#!/usr/bin/python3
# Status: fixed
"""An unseen `dup2` puts a pipe in the place of a socket with unread ring bytes. However much later the number goes to a command or
is passed, the new holder must get the pipe. If a copy of the socket changes hands instead, that must have its bytes, and the
pipe none of them.

Control: the `dup2` goes through libc.
"""
from scenarios.unseen_descriptors import run_steps

run_steps(r"""
static int command(int input) {
  int output[2];
  pipe(output);
  if (!fork()) dup2(input, 0), dup2(output[1], 1), execve("/usr/bin/head", (char*[]){"head", "-c7", 0}, 0);
  return close(output[1]), wait(0), output[0];
}
static int pass(int file) {
  int carrier[2];
  struct { struct cmsghdr head; int file; } rights = {{CMSG_LEN(4), SOL_SOCKET, SCM_RIGHTS}, file};
  struct msghdr message = {0, 0, &(struct iovec){&file, 1}, 1, &rights, sizeof rights};
  socketpair(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK, 0, carrier), sendmsg(carrier[0], &message, 0), rights.file = -1;
  return recvmsg(carrier[1], &message, 0), rights.file;
}
static void replace(void) { call(SYS_dup2, ends[0], s), write(ends[1], "newfile", 7); }
static void steps(void) {
  int copy;
  begin(), replace(), check("a command", command(s), "newfile");
  begin(), replace(), check("passing", pass(s), "newfile");
  begin(), copy = dup(s), replace(), check("a command with a copy", command(copy), "he peer");
  begin(), copy = dup(s), replace(), check("passing a copy", pass(copy), "he peer");
}
""")
