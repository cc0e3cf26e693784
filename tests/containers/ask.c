// Usage: ask ADDRESS [COUNT]
// Sends blocks to an echo server on port 7000 and checks each answer, COUNT times or until the connection
// fails. With no address it only waits, as a pod's sandbox does.
#include <arpa/inet.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { kPort = 7000, kBlock = 4096, kMicrosecondsApart = 500, kConnectionLost = 3 };

static int connect_to(const char* text) {
  struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(kPort)};
  inet_pton(AF_INET, text, &address.sin_addr);
  for (;; usleep(50000)) {
    const int peer = socket(AF_INET, SOCK_STREAM, 0);
    if (connect(peer, (struct sockaddr*)&address, sizeof address) == 0) return peer;
    close(peer);
  }
}

int main(int argc, char** argv) {
  if (argc < 2) return pause();
  const int peer = connect_to(argv[1]);
  const long count = argc > 2 ? strtol(argv[2], NULL, 10) : -1;
  for (long round = 0; round != count; ++round, usleep(kMicrosecondsApart)) {
    char sent[kBlock];
    char answer[kBlock];
    for (long at = 0; at < kBlock; ++at) sent[at] = (char)(round * 31 + at * (round % 7 + 1));
    errno = 0;
    if (send(peer, sent, kBlock, MSG_NOSIGNAL) != kBlock ||
        recv(peer, answer, kBlock, MSG_WAITALL) != kBlock) {
      perror("connection lost");
      return kConnectionLost;
    }
    if (memcmp(sent, answer, kBlock) != 0) abort();
  }
  puts("checked");
  return 0;
}
