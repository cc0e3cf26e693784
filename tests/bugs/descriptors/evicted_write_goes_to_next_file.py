#!/usr/bin/python3
# Status: fixed
"""A long write waits for room when another thread installs a filter that allows everything. That thread later closes the socket and
opens a file, which gets its number. As in the kernel, the rest of the write must stay with the connection.

Control: no filter.
"""
from rig.c_client import run

run(r"""
enum { kSize = 128 << 20 };
static int s; static char out[kSize], in[1 << 16];
static void* put(void* unused) { return (void*)write(s, out, kSize); }
static void* take(void* twin) { while (read((long)twin, in, sizeof in) > 0); return 0; }
static int test(void) {
  pthread_t thread, reader; void* sent;
  s = warm(dial());
  long twin = dup(s);
  write(s, "x", 1), poll(&(struct pollfd){s, POLLIN}, 1, -1);
  write(s, "L", 1), usleep(50000);
  pthread_create(&thread, 0, put, 0), sleep(1);
  struct sock_filter allow = BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW);
  if (trigger && prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){1, &allow})) return puts("SETUP: seccomp");
  usleep(300000), close(s);
  int file = memfd_create("next", 0);
  if (file != s) return puts("SETUP: another number");
  pthread_create(&reader, 0, take, (void*)twin), pthread_join(thread, &sent);
  return printf("wrote %ld, the file has %ld\n", (long)sent, lseek(file, 0, SEEK_END)), 0;
}
""", lambda said: said == "wrote 134217728, the file has 0")
