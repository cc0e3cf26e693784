// Many blocking threads that wait for one connection each, as a thread-per-connection server's do. Nothing
// but its own message wakes a thread, so a lost wake-up is a hang.
//
//   parked serve PORT
//   parked ask ADDRESS PORT THREADS    until standard input ends
//
// For each line of its input, the client waits until every connection has had an answer by ring, and says so.
#include <arpa/inet.h>
#include <linux/tcp.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <cstring>
#include <iostream>
#include <random>
#include <string>
#include <thread>
#include <vector>

namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr auto kHang = 20s;

void require(bool holds, const char* what) {
  if (holds) return;
  perror(what);
  _exit(1);
}

// A freeze cuts either short.
bool read_all(int socket, void* bytes, size_t size) {
  for (size_t done = 0; done < size;) {
    const ssize_t count = read(socket, static_cast<char*>(bytes) + done, size - done);
    require(count >= 0, "read");
    if (count == 0) return false;
    done += count;
  }
  return true;
}

void write_all(int socket, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t count = write(socket, bytes.data(), bytes.size());
    require(count > 0, "write");
    bytes.remove_prefix(count);
  }
}

// A message begins with its size.
void echo(int socket) {
  for (uint32_t size = 0; read_all(socket, &size, sizeof size);) {
    std::string message(size, 0);
    memcpy(message.data(), &size, sizeof size);
    require(read_all(socket, &message[sizeof size], size - sizeof size), "early end");
    write_all(socket, message);
  }
}

int new_socket() {
  const int made = socket(AF_INET, SOCK_STREAM, 0);
  const int on = 1;
  require(setsockopt(made, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on) == 0, "socket");
  return made;
}

[[noreturn]] void serve(const sockaddr_in& address) {
  const int listener = new_socket();
  require(bind(listener, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0 &&
              listen(listener, 4096) == 0,
          "listen");
  for (;;) {
    const int accepted = accept(listener, nullptr, nullptr);
    require(accepted >= 0, "accept");
    std::thread(echo, accepted).detach();
  }
}

uint32_t segments_of(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info.tcpi_data_segs_in + info.tcpi_data_segs_out;
}

struct Asker {
  // One message in a few hundred is long enough to spill.
  void run(uint32_t seed) {
    for (std::minstd_rand random(seed);; std::this_thread::sleep_for(random() % (2 << random() % 18) * 1us)) {
      const auto size = static_cast<uint32_t>(8 + random() % (random() % 300 == 0 ? 1'500'000 : 200));
      std::string message(size, static_cast<char>(random()));
      memcpy(message.data(), &size, sizeof size);
      std::string answer(size, 0);
      const uint32_t before = segments_of(socket);
      write_all(socket, message);
      require(read_all(socket, answer.data(), size) && answer == message, "wrong answer");
      answered_at = Clock::now();
      if (segments_of(socket) == before) has_used_rings = true;
    }
  }

  int socket = new_socket();
  std::atomic<Clock::time_point> answered_at = Clock::now();
  std::atomic<bool> has_used_rings = false;
};

[[noreturn]] void watch(std::vector<Asker>& askers) {
  for (;; std::this_thread::sleep_for(100ms)) {
    for (const Asker& asker : askers) {
      if (Clock::now() - asker.answered_at.load() < kHang) continue;
      int unread = 0;
      ioctl(asker.socket, FIONREAD, &unread);
      std::cout << "descriptor " << asker.socket << " hangs with " << unread << " bytes unread" << std::endl;
      _exit(1);
    }
  }
}

[[noreturn]] void ask(const sockaddr_in& address, size_t threads) {
  std::vector<Asker> askers(threads);
  for (Asker& asker : askers) {
    require(connect(asker.socket, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0,
            "connect");
    asker.answered_at = Clock::now();
    std::thread(&Asker::run, &asker, std::random_device{}()).detach();
  }
  std::thread(watch, std::ref(askers)).detach();
  for (std::string line; std::getline(std::cin, line);) {
    for (Asker& asker : askers) asker.has_used_rings = false;
    for (const Asker& asker : askers) {
      while (!asker.has_used_rings) std::this_thread::sleep_for(10ms);
    }
    std::cout << "all on rings: " << line << std::endl;
  }
  _exit(0);
}

}  // namespace

int main(int count, char** arguments) {
  require(count == 3 || count == 5, "usage");
  const rlimit files{4096, 4096};
  require(setrlimit(RLIMIT_NOFILE, &files) == 0, "setrlimit");
  sockaddr_in address{AF_INET, htons(std::stoi(arguments[count == 3 ? 2 : 3])), {}, {}};
  if (count == 3) serve(address);
  require(inet_pton(AF_INET, arguments[2], &address.sin_addr) == 1, "address");
  ask(address, std::stoul(arguments[4]));
}
