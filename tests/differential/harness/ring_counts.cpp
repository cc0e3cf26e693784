#include "harness/ring_counts.hpp"

#include <fstream>
#include <string>

#include "wire/mailbox.hpp"

namespace nearwire::differential {
namespace {

const wire::Mailbox* find_mailbox() {
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    if (line.find(wire::kMailboxName) == std::string::npos) continue;
    // NOLINTNEXTLINE(performance-no-int-to-ptr): the kernel names the address in text.
    return reinterpret_cast<const wire::Mailbox*>(std::stoull(line, nullptr, 16));
  }
  return nullptr;
}

}  // namespace

uint64_t ring_bytes_written() {
  static const wire::Mailbox* mailbox = nullptr;  // remembered, since some cases lose sight of /proc
  if (mailbox == nullptr) mailbox = find_mailbox();
  if (mailbox == nullptr) return 0;
  uint64_t total = 0;
  for (const wire::Totals& shard : mailbox->totals) total += shard.ring_bytes.load();
  return total;
}

}  // namespace nearwire::differential
