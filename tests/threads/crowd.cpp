// An echo between two processes whose threads share sockets and epoll sets, while another thread of each
// starts children and a timer rains signals on them all.
//
//   crowd serve oneshot|edge|poll PORT [children]
//   crowd ask ADDRESS PORT [children]    until standard input ends; then prints the bytes that it has checked
#include <arpa/inet.h>
#include <poll.h>
#include <spawn.h>
#include <sys/epoll.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <random>
#include <string>
#include <thread>
#include <vector>

namespace {

using namespace std::chrono_literals;

constexpr int kWorkers = 4;
constexpr int kConnections = 6;
constexpr int kMostDescriptors = 4096;

void require(bool holds, const char* what) {
  if (holds) return;
  perror(what);
  _exit(1);
}

bool would_block(ssize_t result) {
  require(result >= 0 || errno == EAGAIN, "echo");
  return result < 0;
}

void start_children_for_ever() {
  std::minstd_rand random(std::random_device{}());
  std::array<char*, 2> arguments{const_cast<char*>("true"), nullptr};
  for (;; std::this_thread::sleep_for(random() % 300 * 1ms)) {
    pid_t child = 0;
    if (random() % 2 == 0) {
      require(posix_spawn(&child, "/bin/true", nullptr, nullptr, arguments.data(), environ) == 0, "spawn");
    } else if (child = fork(); child == 0) {
      if (random() % 2 == 0) execv("/bin/true", arguments.data());
      _exit(0);
    }
    int status = 1;
    require(waitpid(child, &status, 0) == child && status == 0, "child");
  }
}

void disturb(bool with_children) {
  struct sigaction action {};
  action.sa_handler = [](int) {};
  action.sa_flags = SA_RESTART;
  sigaction(SIGALRM, &action, nullptr);
  const itimerval often{{0, 700}, {0, 700}};
  setitimer(ITIMER_REAL, &often, nullptr);
  if (with_children) std::thread(start_children_for_ever).detach();
}

// The kernel gives a process's signals to its main thread if it can. Threads inherit the mask.
void leave_signals_to_other_threads(int how) {
  sigset_t alarm;
  sigemptyset(&alarm);
  sigaddset(&alarm, SIGALRM);
  pthread_sigmask(how, &alarm, nullptr);
}

// One connection at the server.
struct Echo {
  explicit Echo(int accepted) : socket(accepted) {}

  // Returns the event to wait for, or 0 once it has closed the socket.
  uint32_t pump() {
    for (;;) {
      if (sent == received) {
        const ssize_t count = read(socket, bytes.data(), bytes.size());
        if (would_block(count)) return EPOLLIN;
        if (count == 0) return close(socket), 0;
        sent = 0;
        received = count;
      }
      const ssize_t count = write(socket, bytes.data() + sent, received - sent);
      if (would_block(count)) return EPOLLOUT;
      sent += count;
    }
  }

  int socket;
  size_t sent = 0;
  size_t received = 0;
  std::vector<char> bytes = std::vector<char>(150'000);
};

template <typename Handle>
void start_workers(int epoll, Handle handle) {
  for (int worker = 0; worker < kWorkers; ++worker) {
    std::thread([=] {
      for (std::array<epoll_event, 2> events{};;) {
        const int count = epoll_wait(epoll, events.data(), events.size(), -1);
        for (int index = 0; index < count; ++index) handle(events[index]);
      }
    }).detach();
  }
}

void watch(int epoll, int operation, int socket, epoll_event event) {
  require(epoll_ctl(epoll, operation, socket, &event) == 0, "epoll_ctl");
}

// As in Go: pollers note each edge, and the connection's own thread does the I/O.
std::array<std::atomic<uint32_t>, kMostDescriptors> edges;

void echo_on_edges(int socket) {
  Echo echo(socket);
  for (uint32_t seen = edges.at(socket); echo.pump() != 0; seen = edges.at(socket))
    edges.at(socket).wait(seen);
}

void echo_by_poll(int socket, int never_ready) {
  Echo echo(socket);
  while (const uint32_t wanted = echo.pump()) {
    std::array<pollfd, 2> entries{{{socket, static_cast<short>(wanted), 0}, {never_ready, POLLIN, 0}}};
    poll(entries.data(), 1 + socket % 2, -1);
  }
}

[[noreturn]] void serve(const std::string& style, sockaddr_in address) {
  const int listener = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  require(
      bind(listener, reinterpret_cast<sockaddr*>(&address), sizeof address) == 0 && listen(listener, 64) == 0,
      "listen");
  const int epoll = epoll_create1(EPOLL_CLOEXEC);
  if (style == "edge") {
    start_workers(epoll, [](const epoll_event& event) {
      ++edges.at(event.data.fd);
      edges.at(event.data.fd).notify_all();
    });
  } else if (style == "oneshot") {
    start_workers(epoll, [epoll](const epoll_event& event) {
      auto* echo = static_cast<Echo*>(event.data.ptr);
      const uint32_t wanted = echo->pump();
      wanted == 0 ? delete echo
                  : watch(epoll, EPOLL_CTL_MOD, echo->socket, {wanted | EPOLLONESHOT, {.ptr = echo}});
    });
  }
  for (;;) {
    leave_signals_to_other_threads(SIG_BLOCK);
    const int accepted = accept4(listener, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC);
    leave_signals_to_other_threads(SIG_UNBLOCK);
    require(accepted >= 0, "accept");
    if (style == "oneshot") {
      watch(epoll, EPOLL_CTL_ADD, accepted, {EPOLLIN | EPOLLONESHOT, {.ptr = new Echo(accepted)}});
    } else if (style == "edge") {
      watch(epoll, EPOLL_CTL_ADD, accepted, {EPOLLIN | EPOLLOUT | EPOLLET, {.fd = accepted}});
      std::thread(echo_on_edges, accepted).detach();
    } else {
      std::thread(echo_by_poll, accepted, epoll).detach();
    }
  }
}

char byte_at(uint64_t seed, uint64_t position) {
  return static_cast<char>((seed + position) * 0x9e3779b97f4a7c15 >> 56);
}

// Mostly small, and sometimes past every window.
size_t random_size(std::minstd_rand& random) {
  return 1 + random() % (size_t{2} << random() % 20);
}

// Often waits for the echo to catch up, so that a lost wake-up is a hang and not just a delay.
void write_stream(int socket, uint64_t seed, uint64_t length, const std::atomic<uint64_t>& echoed) {
  std::minstd_rand random(seed);
  std::vector<char> bytes;
  for (uint64_t position = 0; position < length;) {
    bytes.resize(std::min(random_size(random), length - position));
    for (size_t index = 0; index < bytes.size(); ++index) bytes[index] = byte_at(seed, position + index);
    const ssize_t count = write(socket, bytes.data(), bytes.size());
    require(count > 0, "write");
    position += count;
    if (random() % 4 == 0) continue;
    for (uint64_t seen = echoed; seen != position; seen = echoed) echoed.wait(seen);
  }
  require(shutdown(socket, SHUT_WR) == 0, "shutdown");
}

uint64_t check_one_connection(const sockaddr_in& address, std::minstd_rand& random) {
  const int connection = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  const timeval hang{30, 0};
  require(connect(connection, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0, "connect");
  setsockopt(connection, SOL_SOCKET, SO_RCVTIMEO, &hang, sizeof hang);
  const uint64_t seed = random();
  const uint64_t length = random() % 200'000'000;
  std::atomic<uint64_t> echoed = 0;
  std::thread writer(write_stream, connection, seed, length, std::cref(echoed));
  std::vector<char> bytes(1 << 20);
  for (auto last = std::chrono::steady_clock::now();;) {
    const ssize_t count = read(connection, bytes.data(), random_size(random));
    if (count == 0) break;
    require(count > 0 || (errno == EINTR && std::chrono::steady_clock::now() - last < 30s), "read");
    if (count < 0) continue;
    last = std::chrono::steady_clock::now();
    const uint64_t position = echoed;
    bool right = true;
    for (ssize_t index = 0; index < count; ++index) right &= bytes[index] == byte_at(seed, position + index);
    require(right, "wrong byte");
    echoed += count;
    echoed.notify_all();
  }
  require(echoed == length, "early end");
  writer.join();
  close(connection);
  return length;
}

void ask(const sockaddr_in& address) {
  std::atomic<uint64_t> checked = 0;
  std::vector<std::jthread> askers(kConnections);
  for (auto& asker : askers) {
    asker = std::jthread([&](const std::stop_token& stop) {
      std::minstd_rand random(std::random_device{}());
      while (!stop.stop_requested()) checked += check_one_connection(address, random);
    });
  }
  leave_signals_to_other_threads(SIG_BLOCK);
  while (getchar() != EOF) {
  }
  for (auto& asker : askers) asker.request_stop();
  askers.clear();
  printf("%lu\n", checked.load());
}

}  // namespace

int main(int count, char** arguments) {
  require(count == 4 || count == 5, "usage");
  sockaddr_in address{AF_INET, htons(std::stoi(arguments[3])), {}, {}};
  disturb(count == 5);
  if (arguments[1] == std::string("serve")) serve(arguments[2], address);
  require(inet_pton(AF_INET, arguments[2], &address.sin_addr) == 1, "address");
  ask(address);
  fflush(stdout);
  _exit(0);
}
