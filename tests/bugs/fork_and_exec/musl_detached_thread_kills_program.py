#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what the library does to a process and its children, with or without rings.
"""A dynamic musl program, as on Alpine, dies of SIGSEGV when a detached thread ends. It needs no socket.

musl unmaps such a thread's stack, which holds its storage too, and then calls exit. The entry looked there for the thread's record.

Control: the thread is joined.
"""
from rig import c_client as rig

rig.COMPILER, rig.PRELUDE = "musl-gcc", ""
rig.run(r"""
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>
static void* work(void* unused) { usleep(10000); return 0; }
int main(int count, char** words) {
  pthread_t thread;
  pthread_create(&thread, 0, work, 0);
  words[2][0] == '1' ? pthread_detach(thread) : pthread_join(thread, 0);
  usleep(300000);
  puts("still alive");
}
""", lambda said: said == "still alive")
