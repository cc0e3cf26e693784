#include "agent/inside/listing.hpp"

#include "agent/local/session.hpp"
#include "base/log.hpp"

namespace nearwire::agent::inside {
namespace {

using Row = serial::Listed::Row;

// What the processes say of their sockets, by cookie.
std::unordered_map<uint64_t, Row> accounts_in(const Site& site) {
  std::unordered_map<uint64_t, Row> accounts;
  for (const auto& session : site.sessions) {
    const wire::Mailbox& mailbox = session->mailbox();
    const uint32_t of_process = mailbox.reason.load() & ~wire::Mailbox::kHasUnseenSockets;
    for (const wire::SocketRecord& record : session->socket_records(mailbox.socket_limit.load())) {
      const auto reason = of_process != 0 ? static_cast<wire::Reason>(of_process) : record.reason();
      const Row row{{},
                    session->process().pid(),
                    reason,
                    record.ring_sent.load(),
                    record.ring_received.load(),
                    record.ring_writes.load()};
      const auto entry = accounts.emplace(record.cookie.load(), row).first;
      if (reason == wire::Reason::kNone) entry->second = row;
    }
  }
  return accounts;
}

}  // namespace

void list_connections(const Site& site, Ticket ticket, std::function<void(const serial::ToHost&)> tell_host) {
  auto job = [netns = site.netns, accounts = accounts_in(site)]() mutable {
    using sockets::TrafficReader;
    std::vector<Row> rows;
    try {
      const sockets::Traffic all = TrafficReader(netns->descriptor.get()).read(TrafficReader::Scope::kAll);
      for (const auto& socket : all.connections) rows.emplace_back(accounts[socket.cookie]).socket = socket;
    } catch (const std::system_error& error) {
      log::warning("traffic_not_counted", {{"error", error.what()}});
    }
    return rows;
  };
  site.errands.add(std::move(job), [ticket, tell = std::move(tell_host)](std::future<std::vector<Row>> rows) {
    serial::in_parts<Row>(rows.get(), [&](std::vector<Row> part, bool is_last) {
      tell(serial::Listed{ticket, std::move(part), is_last});
    });
  });
}

}  // namespace nearwire::agent::inside
