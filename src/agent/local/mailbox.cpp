#include "agent/local/mailbox.hpp"

#include <unistd.h>

#include <algorithm>
#include <chrono>

#include "sockets/protocol_name.hpp"

namespace nearwire::agent {
namespace {

// No process gets this far between two counts, and one that says so could make the host's totals wrap around.
constexpr uint64_t kGarbage = uint64_t{1} << 48;

uint64_t take_uncounted(wire::Mailbox& mailbox, channel::PrivateAtomic<uint64_t> wire::Totals::*figure) {
  uint64_t total = 0;
  for (const wire::Totals& shard : mailbox.totals) total += (shard.*figure).load();
  if (total == (mailbox.counted.*figure).load()) return 0;
  const uint64_t uncounted = total - std::min(total, (mailbox.counted.*figure).exchange(total));
  return uncounted < kGarbage ? uncounted : 0;
}

// Its sockets seek slots again, as they do when their peers arrive.
void end_held_back_offers(wire::Mailbox& mailbox) {
  for (auto& word : mailbox.arrivals) word.store(UINT64_MAX);
  mailbox.notices.fetch_or(wire::Mailbox::kArrivals);
}

}  // namespace

bool is_bell(int descriptor) {
  return sockets::protocol_name(descriptor) == "UNIX";
}

void note_network_change(wire::Mailbox& mailbox, std::chrono::steady_clock::time_point time) {
  mailbox.network_changed_at.store(time.time_since_epoch() / std::chrono::nanoseconds(1));
}

void keep_on_tcp(wire::Mailbox& mailbox, bool is_kept) {
  if (mailbox.is_kept_on_tcp.exchange(is_kept ? 1 : 0) != 0 && !is_kept) end_held_back_offers(mailbox);
}

void keep_ports_on_tcp(wire::Mailbox& mailbox, std::set<uint16_t> ports) {
  const bool has_any = !ports.empty();
  const bool has_refused = mailbox.refuses_ports.exchange(0) != 0;
  ports.insert(wire::kHelpersPorts.begin(), wire::kHelpersPorts.end());
  if (mailbox.tcp_ports.assign(ports) && has_any) mailbox.refuses_ports.store(1);
  if (has_refused) end_held_back_offers(mailbox);
}

void count_bytes(wire::Mailbox& mailbox, RunningTotals& totals, const std::string& vm) {
  const uint64_t on_rings = take_uncounted(mailbox, &wire::Totals::ring_bytes);
  const uint64_t on_tcp = take_uncounted(mailbox, &wire::Totals::tcp_bytes);
  totals.add_bytes(vm, on_rings, on_tcp);
  totals.add_spin(vm, take_uncounted(mailbox, &wire::Totals::spin_nanoseconds));
}

std::vector<wire::SocketRecord> read_socket_records(int memfd, uint32_t count) {
  std::vector<wire::SocketRecord> records(std::min(count, wire::Mailbox::kSockets));
  if (pread(memfd, records.data(), records.size() * sizeof records[0], wire::Mailbox::kBytes) < 0) {
    return {};
  }
  std::erase_if(records, [](const wire::SocketRecord& record) { return record.descriptor() < 0; });
  return records;
}

}  // namespace nearwire::agent
