#!/usr/bin/python3
# Status: fixed
"""Branches land on a `syscall` and on the instruction after it, as in the `posix_spawn` of a musl that is built for size.
It had no known number and no room, so its whole process stayed on TCP. The program then calls copies of both routines.

Control: it reads and writes through libc.
"""

from rig.c_client import run

SOURCE = r"""
// With 0 in ecx each reads, with 1 it writes, and with 2 it makes no call.
// The file names neither's address, so they count as a libc's.
long padded(int, void*, long, int), packed(int, void*, long, int);
extern char anchor[];
extern const int places[3];
#define ROUTINE(name, rest) #name ": .cfi_startproc; mov %ecx, %eax; cmp $1, %ecx; ja 2f; jb 1f; mov $1, %eax\n" \
  "1: syscall; 2: test %rax, %rax; js 3f; " rest "; 3: neg %rax; ret; .cfi_endproc\n"
asm(".text; anchor: .cfi_startproc; ret; .cfi_endproc\n" ROUTINE(padded, "ret; nopl 1(%rax, %rax)")
    ROUTINE(packed, "mov %rax, %rsi; mov %rsi, %rdi; mov %rdi, %rax; jmp 4f; 4: ret")
    "5: .data; places: .long padded - anchor, packed - anchor, 5b - anchor; .text");
#define ECHOES(call) (sent = (sent + 1) % 32, call(s, &sent, 1, 1) == 1 && call(s, &got, 1, 0) == 1 && got == sent)
static long by_libc(int s, void* byte, long size, int writes) { return writes ? write(s, byte, size) : read(s, byte, size); }
static int test(void) {
  int s = dial(), wrong = 0;
  char sent = 0, got;
  for (int round = 0; getenv("LD_PRELOAD") || round == 0; ++round, usleep(5000)) {
    unsigned before = segments(s);
    for (int turn = 0; turn < 15; ++turn) wrong += trigger ? !(ECHOES(padded) && ECHOES(packed)) : !ECHOES(by_libc);
    if (segments(s) == before) break;
    if (round == 2000) return puts("on TCP"), 0;
  }
  char* copy = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  for (int skips_call = 0; skips_call < 2; ++skips_call) {
    mprotect(copy, 4096, PROT_READ | PROT_WRITE), memcpy(copy, anchor, places[2]), mprotect(copy, 4096, PROT_READ | PROT_EXEC);
    typeof(&padded) one = (void*)copy + places[0], other = (void*)copy + places[1];
    if (skips_call) wrong += other(s, &got, 1, 2) != 2;  // so the copy's other jump comes first
    wrong += !(ECHOES(one) && ECHOES(other));
  }
  printf("%d went wrong\n", wrong);
  return 0;
}
"""
run(SOURCE, lambda said: said == "0 went wrong", seconds=120, ways=["-static", "-static-pie"])
