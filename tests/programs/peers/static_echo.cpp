// Usage: static_echo PORT. Returns what it receives, with a process for each connection.

#include <err.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <unistd.h>

#include <cstdlib>

namespace {

void echo(int client) {
  char buffer[1 << 16];
  while (const ssize_t size = read(client, buffer, sizeof buffer)) {
    if (size < 0) err(1, "read");
    // On plain TCP too, the freeze of a migration cuts short a write that is waiting for room.
    for (ssize_t done = 0, written = 0; done < size; done += written) {
      if ((written = write(client, buffer + done, size - done)) <= 0) err(1, "write");
    }
  }
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 2) errx(2, "usage: static_echo PORT");
  sockaddr_in address{};
  address.sin_family = AF_INET;
  address.sin_port = htons(std::atoi(argv[1]));
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  const int on = 1;
  if (setsockopt(listener, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on) != 0 ||
      bind(listener, reinterpret_cast<sockaddr*>(&address), sizeof address) != 0 || listen(listener, 16) != 0)
    err(1, "listen");
  for (;;) {
    const int client = accept(listener, nullptr, nullptr);
    if (client < 0) err(1, "accept");
    if (fork() == 0) {
      echo(client);
      return 0;
    }
    close(client);
  }
}
