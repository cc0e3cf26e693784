// echo DESCRIPTOR COUNT: reads that many bytes from an inherited socket and writes them back.
#include <unistd.h>

#include <algorithm>
#include <cstdlib>

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  const int socket = static_cast<int>(strtol(argv[1], nullptr, 10));
  char bytes[1 << 16];
  for (size_t left = strtoul(argv[2], nullptr, 10); left > 0;) {
    const ssize_t count = read(socket, bytes, std::min(left, sizeof bytes));
    if (count <= 0) return 1;
    for (ssize_t done = 0, written = 0; done < count; done += written) {  // a freeze cuts a write short
      written = write(socket, bytes + done, count - done);
      if (written < 0) return 1;
    }
    left -= count;
  }
  return 0;
}
