#!/usr/bin/python3
# Status: fixed
# Ringless: It checks that a confined program runs as without Nearwire, which needs no ring.
"""A launcher traps the time-stamp counter (PR_SET_TSC) and executes a dynamic musl program that never reads it. The library's constructor
does, in guest::start -> start_clock, before anything has asked PR_GET_TSC. (glibc's own linker reads it, so only musl shows this.)
It does so with no filter, and then with one that it vouches for, under which the library may not ask yet.

Control: no ban.
"""
import subprocess
import sys
import tempfile

from rig.c_client import run

with tempfile.TemporaryDirectory() as work:
    if subprocess.run(f"musl-gcc -xc - -o {work}/next", shell=True, input='int puts(const char*); int main() { puts("runs"); }', text=True).returncode:
        sys.exit(2)
    run(r"""
static int test(void) {
  setrlimit(RLIMIT_CORE, &(struct rlimit){});
  if (trigger && prctl(PR_SET_TSC, PR_TSC_SIGSEGV, 0, 0, 0)) return puts("SETUP: prctl");
  if (fork() == 0) _exit(execl(NEXT, NEXT, NULL));
  wait(0), setenv("NEARWIRE_SECCOMP_TRIAL", "yes", 1);
  struct sock_filter allow = BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW);
  if (prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){1, &allow})) return puts("SETUP: seccomp");
  return execl(NEXT, NEXT, NULL);
}
""", lambda said: said == "runs; runs", flags=(f'-DNEXT="{work}/next"',))
