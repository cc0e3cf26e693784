// Code that runs before `main`, and expects five bytes on standard input. It calls none of the library's
// triggers. With PREINIT it is part of the program, and otherwise a library.
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "checks.h"

static long read_without_libc(char* bytes, long count) {
  long result = SYS_read;
  __asm__ volatile("syscall; nop; nop; nop"
                   : "+a"(result)
                   : "D"(0), "S"(bytes), "d"(count)
                   : "rcx", "r11", "memory");
  return result;
}

static void read_early(void) {
  char bytes[6] = "";
  for (int other = 3; other < 100; ++other) close(other);
  EXPECT(fcntl(0, F_SETFL, O_NONBLOCK) == 0 && read_without_libc(bytes, 2) == 2);
  EXPECT(fread(bytes + 2, 1, 3, stdin) == 3 && strcmp(bytes, "early") == 0);
}

#ifdef PREINIT
__attribute__((section(".preinit_array"), used)) static void (*const kEarly)(void) = read_early;
#else
__attribute__((section(".init_array"), used)) static void (*const kEarly)(void) = read_early;
#endif
