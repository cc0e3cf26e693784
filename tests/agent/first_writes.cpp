// Threads that make their first writes together, while one of them opens the session with the agent. Prints
// how many bytes they wrote. No socket has traffic enough for an offer, which would wait for that session.
#include <netinet/in.h>
#include <unistd.h>

#include <atomic>
#include <iostream>
#include <thread>
#include <vector>

int main() {
  constexpr int kThreads = 4;
  constexpr int kSocketsEach = 25;
  constexpr int kWritesEach = 4;

  sockaddr_in address{AF_INET, 0, {htonl(INADDR_LOOPBACK)}, {}};
  auto* const name = reinterpret_cast<sockaddr*>(&address);
  socklen_t length = sizeof address;
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  if (bind(listener, name, length) != 0 || listen(listener, kThreads * kSocketsEach) != 0 ||
      getsockname(listener, name, &length) != 0) {
    return 1;
  }
  std::vector<int> sockets(size_t{kThreads} * kSocketsEach);
  for (int& own : sockets) {
    own = socket(AF_INET, SOCK_STREAM, 0);
    if (connect(own, name, length) != 0) return 1;
  }

  std::atomic<int> started = 0;
  std::atomic<long> written = 0;
  std::vector<std::jthread> threads(kThreads);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      const int first = started++ * kSocketsEach;
      while (started < kThreads) std::this_thread::yield();
      for (int count = 0; count < kSocketsEach * kWritesEach; ++count)
        written += write(sockets[first + count % kSocketsEach], "x", 1);
    });
  }
  threads.clear();
  std::cout << written << '\n';
}
