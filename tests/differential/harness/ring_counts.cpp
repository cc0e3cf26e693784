#include "harness/ring_counts.hpp"

#include <algorithm>
#include <fstream>
#include <string>

#include "protocol/wire/mailbox.hpp"

namespace nearwire::differential {
namespace {

const wire::Mailbox* search_mappings() {
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    if (line.find(wire::kMailboxName) == std::string::npos) continue;
    return reinterpret_cast<const wire::Mailbox*>(std::stoull(line, nullptr, 16));
  }
  return nullptr;
}

const wire::Mailbox* own_mailbox() {
  static const wire::Mailbox* mailbox = nullptr;  // remembered, since some cases lose sight of /proc
  if (mailbox == nullptr) mailbox = search_mappings();
  return mailbox;
}

}  // namespace

uint64_t ring_bytes_written() {
  const wire::Mailbox* mailbox = own_mailbox();
  if (mailbox == nullptr) return 0;
  uint64_t total = 0;
  for (const wire::Totals& shard : mailbox->totals) total += shard.ring_bytes.load();
  return total;
}

bool has_used_rings(int socket) {
  const wire::Mailbox* mailbox = own_mailbox();
  if (mailbox == nullptr) return false;
  return std::any_of(mailbox->sockets, mailbox->sockets + mailbox->socket_limit.load(),
                     [&](const auto& record) {
                       return record.descriptor.load() == socket &&
                              record.ring_sent.load() + record.ring_received.load() > 0;
                     });
}

}  // namespace nearwire::differential
