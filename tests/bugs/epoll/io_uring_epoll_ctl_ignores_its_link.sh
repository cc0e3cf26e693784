#!/bin/bash
# Status: fixed
# Ringless: It has no socket.
#
# A program links an io_uring request to an IORING_OP_EPOLL_CTL, so that the epoll set changes only once
# that request has succeeded. Under Nearwire the set changes at once: before the request has finished, and
# even if it fails and the change is reported as ECANCELED. No socket is needed.
#
# `control` submits the two requests with no link.
set -u
nw=${NEARWIRE:?the path of the nearwire command}
export NEARWIRE_LAB=${NEARWIRE_LAB:-link}
control=0
[ "${1:-}" = control ] && control=1
work=$(mktemp -d) && chmod 755 "$work" && cd "$work" || exit 2
"$nw" lab up --hosts 1 --vms 1 >/dev/null || { rm -rf "$work"; exit 2; }
trap '"$nw" lab down; cd /; rm -rf "$work"' EXIT

cat >link.c <<'END'
#define _GNU_SOURCE
#include <linux/io_uring.h>
#include <stdio.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>
static struct io_uring_params p;
static char *queue;
static struct io_uring_sqe *entries;
static int ring;
#define WORD(offset) (*(volatile unsigned *)(queue + (offset)))
static void add(struct io_uring_sqe entry) {
  unsigned at = WORD(p.sq_off.tail) % p.sq_entries;
  entries[at] = entry;
  WORD(p.sq_off.array + 4 * at) = at;
  WORD(p.sq_off.tail) += 1;
}
/* Submits a read, and after it the addition of a ready descriptor to a new set. Returns the set. */
static int read_then_watch(int from) {
  static char byte;
  static struct epoll_event event = {EPOLLIN};
  int set = epoll_create1(0);
  add((struct io_uring_sqe){.opcode = IORING_OP_READ, .flags = CONTROL ? 0 : IOSQE_IO_LINK, .fd = from, .addr = (long)&byte, .len = 1});
  add((struct io_uring_sqe){.opcode = IORING_OP_EPOLL_CTL, .fd = set, .len = EPOLL_CTL_ADD, .off = eventfd(1, 0), .addr = (long)&event, .user_data = 1});
  syscall(SYS_io_uring_enter, ring, 2, 0, 0, 0, 0);
  usleep(100000);
  return set;
}
int main(void) {
  struct epoll_event event;
  int ends[2];
  close(epoll_create1(0));
  if ((ring = syscall(SYS_io_uring_setup, 8, &p)) < 0 || pipe(ends)) return 2;
  queue = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQ_RING);
  entries = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQES);
  int set = read_then_watch(ends[1]); /* the wrong end, so the read fails */
  struct io_uring_cqe *done = (void *)(queue + p.cq_off.cqes);
  printf("after a failed read: change gave %d, set has %d;", done[done[0].user_data != 1].res, epoll_wait(set, &event, 1, 0));
  printf(" while a read waits: set has %d\n", epoll_wait(read_then_watch(ends[0]), &event, 1, 0));
}
END
gcc -DCONTROL=$control link.c -o link || exit 2
expected=$(timeout 10 "$nw" lab exec --plain vm0 -- ./link) || exit 2
came=$(timeout 10 "$nw" lab exec vm0 -- ./link)
printf 'expected (plain): %s\nunder Nearwire:   %s\n' "$expected" "$came"
[ "$came" = "$expected" ] || exit 11
