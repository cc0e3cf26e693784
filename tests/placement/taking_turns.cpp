// taking_turns PORT: an echo server whose four threads take turns to wait for one connection, and sleep
// elsewhere in between, as Go's do. It prints their ids, and obeys these lines:
//   look   prints how many cores the thread may use, and its policy
//   work   computes in each turn, and prints how many turns passed before it had more than one core
//   hang   computes for ever
//   spawn  answers from a new thread in each turn, until one that began with one core has looked
//   fan    starts threads that use no socket, and prints whether the last began with one core
#include <fcntl.h>
#include <netinet/in.h>
#include <sched.h>
#include <sys/epoll.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <ctime>
#include <fstream>
#include <iostream>
#include <semaphore>
#include <string>
#include <thread>
#include <utility>

namespace {

constexpr int kThreads = 4;
bool spawns = false;
int turns_of_work = -1;  // while it is not working

// From /proc, since asking the kernel would end a home.
bool has_one_core() {
  std::ifstream status("/proc/thread-self/status");
  std::string word;
  while (status >> word && word != "Cpus_allowed_list:") continue;
  status >> word;
  return word.find_first_of(",-") == std::string::npos;
}

void look() {
  cpu_set_t cores;
  sched_getaffinity(0, sizeof cores, &cores);
  std::cout << CPU_COUNT(&cores) << ' ' << sched_getscheduler(0) << std::endl;
}

void obey() {
  std::array<char, 16> line{};
  if (read(STDIN_FILENO, line.data(), line.size()) > 0 && line[0] == 'w') turns_of_work = 0;
  if (line[0] == 'l') look();
  while (line[0] == 'h') std::ignore = std::chrono::steady_clock::now();
  spawns |= line[0] == 's';
  if (line[0] == 'f') {
    for (int part = 0; part < 8; ++part) std::thread([] {}).join();
    std::thread([] { std::cout << has_one_core() << std::endl; }).join();
  }
  if (turns_of_work < 0) return;
  if (!has_one_core()) {
    std::cout << std::exchange(turns_of_work, -1) << std::endl;
    return;
  }
  ++turns_of_work;
  for (const clock_t end = std::clock() + CLOCKS_PER_SEC / 50; std::clock() < end;) continue;
}

void answer(int peer, char byte) {
  if (write(peer, &byte, 1) != 1) _exit(1);
}

void answer_from_new_thread(int peer, char byte) {
  std::thread([=] {
    spawns = !has_one_core();
    answer(peer, byte);
    if (recv(peer, std::array<char, 1>().data(), 1, MSG_PEEK) != 1) _exit(1);
    if (!spawns) look();
  }).join();
}

}  // namespace

int main(int /*argc*/, char** argv) {
  const sockaddr_in at{AF_INET, htons(std::stoi(argv[1])), {}, {}};
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  if (bind(listener, reinterpret_cast<const sockaddr*>(&at), sizeof at) != 0 || listen(listener, 1) != 0)
    return 1;
  const int peer = accept(listener, nullptr, nullptr);
  const int set = epoll_create1(0);
  epoll_event event{EPOLLIN, {}};
  epoll_ctl(set, EPOLL_CTL_ADD, peer, &event);
  fcntl(STDIN_FILENO, F_SETFL, O_NONBLOCK);
  using Turn = std::binary_semaphore;
  std::array<Turn, kThreads> turns{Turn(1), Turn(0), Turn(0), Turn(0)};
  for (int own = 0; own < kThreads; ++own) {
    std::thread([&, own] {
      for (bool first = true;; first = false) {
        turns[own].acquire();
        if (first) std::cout << gettid() << std::endl;
        char byte = 0;
        if (epoll_wait(set, &event, 1, -1) != 1 || read(peer, &byte, 1) != 1) _exit(1);
        obey();
        spawns ? answer_from_new_thread(peer, byte) : answer(peer, byte);
        turns[(own + 1) % kThreads].release();
      }
    }).detach();
  }
  pause();
}
