// Prints how long a guest waits for a hand-back, by size: sockets_measure. Needs root.
#include <sys/mman.h>

#include <algorithm>
#include <chrono>
#include <thread>

#include "agent/repair/hand_back_service.hpp"
#include "agent/repair/repair.hpp"
#include "base/error.hpp"
#include "connection.hpp"
#include "protocol/wire/messages.hpp"

namespace nearwire::sockets {
namespace {

using namespace std::chrono_literals;

double milliseconds_for(HandBackService& service, size_t size) {
  const Connection connection(kFamilies[0]);
  base::Descriptor bytes(memfd_create("bytes", 0));
  base::check(ftruncate(bytes.get(), static_cast<off_t>(size)), "cannot size a memfd");
  std::array<int, 2> ends{};
  socketpair(AF_UNIX, SOCK_SEQPACKET, 0, ends.data());
  const base::Descriptor guest(ends[0]);
  const auto start = std::chrono::steady_clock::now();
  set_mark(connection.server, wire::kWantedMark);
  (void)service.submit(
      {{}, base::Descriptor(ends[1]), base::Descriptor(dup(connection.server)), std::move(bytes)});
  wire::HandedBack answer{.error = -1};
  if (read(guest.get(), &answer, sizeof answer) < 0 || answer.error != 0) base::fail("a hand-back failed");
  return std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now() - start).count();
}

void measure() {
  constexpr size_t kRuns = 41;
  enter_fresh_namespace();
  const auto folder = std::filesystem::path("/dev/shm") / fmt::format("nearwire-measure-{}", getpid());
  {
    HandBackService service(folder);
    for (const auto pause : {0ms, 100ms}) {
      for (const size_t size : {100, 256 << 10, 4 << 20}) {
        std::vector<double> times;
        while (times.size() < kRuns) {
          std::this_thread::sleep_for(pause);
          times.push_back(milliseconds_for(service, size));
        }
        std::ranges::sort(times);
        fmt::print("{} bytes, {} ms apart: median {:.2f} ms, longest {:.2f} ms\n", size, pause.count(),
                   times[kRuns / 2], times.back());
      }
    }
    service.await_idle(10s);
  }
  std::filesystem::remove_all(folder);
}

}  // namespace
}  // namespace nearwire::sockets

int main() {  // NOLINT(bugprone-exception-escape)
  nearwire::sockets::measure();
}
