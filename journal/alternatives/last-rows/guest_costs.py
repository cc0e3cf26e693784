#!/usr/bin/python3
"""Prints the median nanoseconds of calls on plain TCP and on rings, with each cure in turn."""

from rig.c_client import run

SOURCE = r"""
static double times[2][4000];
static int order(const void* a, const void* b) {
  return (*(double*)a > *(double*)b) - (*(double*)a < *(double*)b);
}
static double median(int row, int count) {
  return qsort(times[row], count, 8, order), times[row][count / 2] * 1e9;
}
#define TIME(row, call) (times[row][i] = -now(), call, times[row][i] += now())
static char bytes[64] = "x";
static void await(int s) { poll(&(struct pollfd){s, POLLIN}, 1, 5000); }
static int test(void) {
  int s = warm(dial());
  for (int i = 0; i < 4000; ++i) TIME(0, write(s, bytes, 64)), await(s), TIME(1, read(s, bytes, 64));
  printf("write %.0f read %.0f", median(0, 4000), median(1, 4000));
  for (int files = 0; files <= 1000; files += 1000) {
    for (int i = 0; i < files; ++i) open("/dev/null", O_RDONLY);
    for (int i = 0; i < 9; ++i) s = warm(dial()), write(s, bytes, 64), await(s), TIME(0, close(s));
    printf(" close beside %d files %.0f", files, median(0, 9));
  }
  return puts(""), 0;
}
"""
run(SOURCE, lambda said: True, seconds=60)
