#!/usr/bin/python3
# Status: fixed
"""With musl, a detached thread forks, and in the child it exits while another thread has a connection.

The agent can borrow no socket from a process whose first thread has gone. So if ring bytes are unread when the
server's VM migrates, the client gets ECONNRESET in place of a clean end. In the control that thread stays.
"""

import subprocess
import time

from rig.roles import (
    CONTROL,
    NW,
    address,
    children,
    connected,
    expect,
    lab,
    need_ring,
    read_to_end,
    run,
    start,
    tell,
    verdict,
    wait_to_be_told,
)

SERVER = r"""
#include <netinet/in.h>
#include <pthread.h>
#include <sys/socket.h>
#include <unistd.h>
static int connection;
static void *serve(void *unused) {
  char bytes[1000];
  usleep(300000);
  write(1, "alone\n", 6);
  read(0, bytes, 1);
  recv(connection, bytes, sizeof bytes, MSG_WAITALL);
  write(connection, "K", 1);
  _exit(0);
}
static void *supervise(void *stays) {
  struct sockaddr_in own = {AF_INET, htons(7000)};
  pthread_t thread;
  char byte;
  if (fork()) return 0;
  int listener = socket(AF_INET, SOCK_STREAM, 0);
  bind(listener, (void *)&own, sizeof own), listen(listener, 1);
  write(1, "listening\n", 10);
  connection = accept(listener, 0, 0);
  for (int round = 0; round < 60; round++) read(connection, &byte, 1), write(connection, &byte, 1);
  read(0, &byte, 1);
  pthread_create(&thread, 0, serve, 0);
  while (stays) pause();
  return 0;
}
int main(int count, char **words) {
  pthread_attr_t detached;
  pthread_t thread;
  pthread_attr_init(&detached), pthread_attr_setdetachstate(&detached, PTHREAD_CREATE_DETACHED);
  pthread_create(&thread, &detached, supervise, words[1]);
  pause();
}
"""


def client(host):
    s = connected(host)
    time.sleep(0.2)
    s.sendall(b"A" * 1000)
    print("on TCP", subprocess.getoutput("ss -Hti dport = 7000").split("bytes_sent:")[1].split()[0])
    wait_to_be_told()
    print("read", read_to_end(s.fileno()))


def case():
    subprocess.run(["musl-gcc", "-w", "-static", "-xc", "-", "-o", "server"], input=SERVER.encode(), check=True)
    command = [NW, "lab", "exec", "vm0", "--", "./server", *["stays"] * CONTROL]
    children.append(reader := subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0))
    expect(reader, "listening")
    writer = start(1, client, address(0))
    need_ring(max(1000 - int(expect(writer, "on TCP")), 0))
    tell(reader)
    expect(reader, "alone")
    lab("migrate", "vm0", "host1"), lab("migrate", "vm0", "host0")
    tell(reader), tell(writer)
    return verdict("1 K, then EOF", expect(writer, "read"))


run(case, hosts=2)
