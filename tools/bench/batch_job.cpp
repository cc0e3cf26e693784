// A neighbour that only computes, on as much memory as a core's own cache holds, so that it also suffers from
// what others evict. For each line of its input, it prints the units of work done since the last.
#include <atomic>
#include <iostream>
#include <thread>
#include <vector>

#include "larkspur/random.hpp"

int main() {
  std::atomic<uint64_t> units = 0;
  const std::jthread worker([&](const std::stop_token& stop) {
    std::vector<uint64_t> table(size_t{1} << 16);
    for (uint64_t value = 1; !stop.stop_requested(); ++units) {
      for (uint64_t step = 0; step < 10'000; ++step) {
        uint64_t& cell = table[value % table.size()];
        value = cell = nearwire::larkspur::mix(cell ^ value, step);
      }
    }
  });
  for (std::string line; std::getline(std::cin, line);) std::cout << units.exchange(0) << std::endl;
}
