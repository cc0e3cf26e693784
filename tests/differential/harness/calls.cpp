#include "harness/calls.hpp"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstring>
#include <system_error>
#include <thread>

namespace nearwire::differential {

std::ostream& operator<<(std::ostream& out, Outcome outcome) {
  const char* name = outcome.value < 0 ? strerrorname_np(static_cast<int>(-outcome.value)) : nullptr;
  return name != nullptr ? out << name : out << outcome.value;
}

int must(long result, const char* what) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), what);
  return static_cast<int>(result);
}

int mask(int socket, int events, int timeout_ms) {
  pollfd entry{socket, static_cast<short>(events), 0};
  return poll(&entry, 1, timeout_ms) < 0 ? -1 : entry.revents;
}

int ioctl_value(int socket, unsigned long request) {
  int value = 0;
  return ioctl(socket, request, &value) < 0 ? -1 : value;
}

int option(int socket, int name, int level) {
  int value = 0;
  socklen_t size = sizeof value;
  return getsockopt(socket, level, name, &value, &size) < 0 ? -1 : value;
}

void set_nonblocking(int socket, bool nonblocking) {
  must(fcntl(socket, F_SETFL, nonblocking ? O_NONBLOCK : 0), "F_SETFL");
}

void close_with_reset(int socket) {
  set_option(socket, SO_LINGER, linger{1, 0});
  must(close(socket), "close");
}

int file_with(std::string_view bytes) {
  const int file = must(memfd_create("source", 0), "memfd_create");
  must(pwrite(file, bytes.data(), bytes.size(), 0), "pwrite");
  return file;
}

char* edge_of_memory() {
  constexpr size_t kPage = 4096;
  auto* pages = static_cast<char*>(
      mmap(nullptr, 2 * kPage, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  must(mprotect(pages + kPage, kPage, PROT_NONE), "mprotect");
  return pages + kPage;
}

std::string pattern(size_t size, uint64_t offset) {
  constexpr size_t kPeriod = 65521;  // a prime
  static const std::string kCycle = [] {
    std::string cycle(kPeriod, 0);
    for (uint32_t i = 0; i < kPeriod; ++i) cycle[i] = static_cast<char>('!' + (i * 2654435761U >> 16) % 90);
    return cycle;
  }();
  std::string bytes;
  bytes.reserve(size);
  while (bytes.size() < size) bytes.append(kCycle, (offset + bytes.size()) % kPeriod, size - bytes.size());
  return bytes;
}

unsigned hang_seconds() {
  const char* given = getenv("NEARWIRE_HANG_SECONDS");
  return given != nullptr ? std::stoi(given) : 30;
}

bool eventually(const std::function<bool()>& condition, std::chrono::milliseconds limit) {
  const auto deadline = std::chrono::steady_clock::now() + limit;
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(std::chrono::microseconds(200));
  }
  return true;
}

}  // namespace nearwire::differential
