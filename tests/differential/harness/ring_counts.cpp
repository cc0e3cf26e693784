#include "harness/ring_counts.hpp"

#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <string>
#include <utility>
#include <vector>

#include "protocol/channel/layout.hpp"
#include "protocol/wire/mailbox.hpp"

namespace nearwire::differential {
namespace {

// Where the process maps the part of each memfd of that name that begins at `offset`.
template <typename Part>
std::vector<const Part*> mapped_parts(const char* name, size_t offset) {
  std::vector<const Part*> parts;
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    if (line.find(name) != std::string::npos &&
        std::stoull(line.substr(line.find(" rw-s ") + 6), nullptr, 16) == offset)
      parts.push_back(reinterpret_cast<const Part*>(std::stoull(line, nullptr, 16)));
  }
  return parts;
}

// The part of the mailbox's memfd that begins at `kOffset`, or null.
template <typename Part, size_t kOffset>
const Part* mapped_part() {
  static const Part* part = nullptr;  // remembered, since some cases lose sight of /proc
  static pid_t owner = 0;
  if (std::exchange(owner, getpid()) != getpid()) part = nullptr;  // a child makes its own
  if (part != nullptr) return part;
  for (const Part* found : mapped_parts<Part>(wire::kMailboxName, kOffset)) part = found;
  return part;
}

const wire::Mailbox* own_mailbox() {
  return mapped_part<wire::Mailbox, 0>();
}

}  // namespace

uint64_t ring_bytes_written() {
  const wire::Mailbox* mailbox = own_mailbox();
  if (mailbox == nullptr) return 0;
  uint64_t total = 0;
  for (const wire::Totals& shard : mailbox->totals) total += shard.ring_bytes.load();
  return total;
}

bool every_pool_has_room() {
  return std::ranges::all_of(
      mapped_parts<channel::Channel>(channel::kMemfdPrefix, 0), [](const auto* mapped) {
        return (mapped->header.state.load() & channel::Header::kSealed) != 0 ||
               std::ranges::any_of(mapped->free_chunks, [](const auto& word) { return word.load() != 0; });
      });
}

bool has_used_rings(int socket) {
  const wire::Mailbox* mailbox = own_mailbox();
  const auto* records = mapped_part<wire::SocketRecord, wire::Mailbox::kBytes>();
  if (mailbox == nullptr || records == nullptr) return false;
  return std::any_of(records, records + mailbox->socket_limit.load(), [&](const auto& record) {
    return record.descriptor() == socket && record.ring_sent.load() + record.ring_received.load() > 0;
  });
}

}  // namespace nearwire::differential
