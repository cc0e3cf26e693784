#!/usr/bin/python3
# Status: fixed
"""A thread is blocked in a long write when the program installs a seccomp filter that allows everything. Later the peer resets the
connection with megabytes unread. The write returns short, and the guest keeps the error for the next call (hold_error), which it no
longer sees. The next read gives a clean end of file.

Control: no filter.
"""
from rig import c_client as rig

rig.SERVER = rig.SERVER.replace("time.sleep(1000)", "time.sleep(1.5); break")
rig.run(r"""
static int s; static char big[24 << 20];
static void* writer(void* unused) { write(s, big, sizeof big); return 0; }
static int test(void) {
  s = warm(dial());
  write(s, "S", 1), usleep(100000);
  pthread_t thread;
  pthread_create(&thread, 0, writer, 0);
  usleep(700000);
  struct sock_filter rules[] = {BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  if (trigger && prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){1, rules})) return puts("SETUP: seccomp");
  pthread_join(thread, 0);
  printf("read gives %s\n", read(s, big, 1) ? strerrorname_np(errno) : "a clean end of file");
  return 0;
}
""", lambda said: said == "read gives ECONNRESET")
