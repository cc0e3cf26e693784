#!/bin/bash
# Status: fixed
#
# A server passes an accepted connection to a worker with SCM_RIGHTS, and makes that sendmsg through
# io_uring. The worker, under Nearwire too, never gets the bytes that were waiting in the ring. It reads
# later bytes and a clean EOF, a silent gap; or, if the server keeps its copy open, it hangs.
#
# The control message is not looked at, as it is for a plain sendmsg. `control` passes it by a plain
# sendmsg.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >server.c <<'END'
#include <arpa/inet.h>
#include <fcntl.h>
#include <liburing.h>
#include <stdio.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>
int main(void) {
  int pair[2], one = 1;
  char bytes[4096], space[CMSG_SPACE(sizeof(int))] = "";
  struct iovec piece = {bytes, 1};
  struct msghdr message = {.msg_iov = &piece, .msg_iovlen = 1, .msg_control = space, .msg_controllen = sizeof space};
  struct cmsghdr *header = CMSG_FIRSTHDR(&message);
  socketpair(AF_UNIX, SOCK_STREAM, 0, pair);
  if (fork() == 0) {  // the worker
    recvmsg(pair[1], &message, 0);
    int s = *(int *)CMSG_DATA(header);
    write(s, "g", 1);
    long a = 0, b = 0, got;
    while ((got = read(s, bytes, sizeof bytes)) > 0)
      while (got--) bytes[got] == 'a' ? ++a : ++b;
    printf("%ld of the first 1000 bytes, %ld of the next 1000, then %s\n", a, b, got ? "an error" : "a clean EOF");
    return 0;
  }
  struct sockaddr_in at = {AF_INET, htons(7000)};
  int listener = socket(AF_INET, SOCK_STREAM, 0);
  setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &one, sizeof one);
  if (bind(listener, (void *)&at, sizeof at) || listen(listener, 1)) return 2;
  struct io_uring ring;
  if (io_uring_queue_init(8, &ring, 0)) return 2;
  close(creat("up", 0644));
  int s = accept(listener, 0, 0);
  for (int i = 0; i < 3000; ++i) read(s, bytes, 1), write(s, bytes, 1);
  usleep(200000);  // the next request arrives
  *header = (struct cmsghdr){CMSG_LEN(sizeof s), SOL_SOCKET, SCM_RIGHTS};
  memcpy(CMSG_DATA(header), &s, sizeof s);
  if (CONTROL) {
    sendmsg(pair[0], &message, 0);
  } else {
    io_uring_prep_sendmsg(io_uring_get_sqe(&ring), pair[0], &message, 0);
    io_uring_submit_and_wait(&ring, 1);
  }
  if (KEEPS) wait(0);
  close(s);
  wait(0);
}
END
cat >client.py <<'END'
import os, socket, sys, time
from rig.warming import rounds_onto_rings
for _ in range(100):
    if os.path.exists("up"): break
    time.sleep(0.1)
s = socket.create_connection((sys.argv[1], 7000))
for _ in rounds_onto_rings(s, 3000): s.sendall(b"."); s.recv(1)
s.sendall(b"a" * 1000)
s.recv(1)
s.sendall(b"b" * 1000)
s.close()
END
peer=$("$nw" lab addr vm0)
try() {
  rm -f up
  timeout 15 "$nw" lab exec $2 vm1 -- python3 client.py "$peer" >/dev/null 2>&1 &
  run $2 vm0 -- "$1"
  wait
}
for keeps in 0 1; do
  gcc -w -DCONTROL=$control -DKEEPS=$keeps server.c -luring -o server || exit 2
  expected=$(try ./server --plain) came=$(try ./server "")
  [ $keeps = 1 ] && echo "the server keeps its copy until the worker ends" || echo "the server closes its copy at once"
  printf '  expected (plain TCP): %s\n  under Nearwire:       %s\n' "$expected" "$came"
  [[ $expected == "1000 of"* ]] || exit 2
  [ "$came" = "$expected" ] || result=11
done
exit $result
