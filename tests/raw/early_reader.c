// A library whose constructor, which runs before Nearwire's, expects five bytes on standard input.
#include <fcntl.h>
#include <unistd.h>

#include "checks.h"

__attribute__((constructor)) static void read_early(void) {
  char bytes[6] = "";
  EXPECT(fcntl(0, F_SETFL, O_NONBLOCK) == 0 && read(0, bytes, 5) == 5);
  EXPECT(strcmp(bytes, "early") == 0);
}
