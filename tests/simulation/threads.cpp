// Runs the parties as real threads, for ThreadSanitizer: every access to a record must be ordered by the
// channel's own atomics.
#include <cstdio>
#include <cstdlib>
#include <memory>
#include <random>
#include <thread>

#include "parties.hpp"

namespace nearwire::simulation {

bool deviate() {
  thread_local std::minstd_rand random(std::random_device{}());
  return random() % 50 == 0;
}

void block_until(const std::function<bool()>& done) {
  while (!done()) std::this_thread::yield();
}

void fail(const char* what) {
  std::printf("FAILED: %s\n", what);
  std::fflush(stdout);
  std::_Exit(1);
}

}  // namespace nearwire::simulation

int main() {
  using namespace nearwire;
  size_t ring_bytes = 0;
  for (int round = 0; round < 20; ++round) {
    const auto channel = std::make_unique<channel::Channel>();
    simulation::World world(*channel, round % 2 == 1, false);
    simulation::Flow flow{{}, 700, size_t{1000} * (round % 5)};
    for (uint32_t count = 0; count < 400; ++count) flow.writes.push_back(1 + count * 37 % 1500);
    for (const int side : {0, 1}) world.expect(side, flow);
    std::vector<std::jthread> threads;
    for (const int side : {0, 1}) {
      threads.emplace_back([&, side] { world.read(side, flow); });
      threads.emplace_back([&, side] { world.write(side, flow); });
    }
    for (size_t bytes = 0; bytes < 200'000; bytes += 20'000) {
      simulation::block_until([&] { return world.direction(0).read > bytes; });
      world.reclaim_and_grant_again();
    }
    world.seal_recall_and_wake();
    threads.clear();
    ring_bytes += world.direction(0).ring_bytes + world.direction(1).ring_bytes;
  }
  std::printf("%zu bytes on rings\n", ring_bytes);
  return ring_bytes > 0 ? 0 : 1;
}
