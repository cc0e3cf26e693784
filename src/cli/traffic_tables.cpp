#include "cli/traffic_tables.hpp"

#include <fmt/format.h>

namespace nearwire::cli {
namespace {

template <typename Items, typename RowOf>
Table table_of(Row headings, std::string alignment, const Items& items, size_t most, RowOf row_of) {
  Table table{{std::move(headings)}, std::move(alignment), items.size() - std::min(items.size(), most)};
  for (size_t index = 0; index < items.size() - table.left_out; ++index)
    table.rows.push_back(row_of(items[index]));
  return table;
}

std::string whole(double number) {
  return fmt::format("{:.0f}", number);
}

std::string percent(double share) {
  return fmt::format("{:.1f}%", 100 * share);
}

std::string counted(size_t count, const char* noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

}  // namespace

std::string Table::text() const {
  return table_text(rows, alignment) +
         (left_out == 0 ? "" : fmt::format("--json lists {} more.\n", left_out));
}

Table table_of_pairs(const traffic::Summary& summary, size_t most) {
  return table_of(
      {"CLIENT", "SERVER", "PORT", "MESSAGES/S", "BYTES/S", "CONNECTS/S", "PATH", "REASON"}, "<<>>>><<",
      summary.pairs, most, [](const traffic::Summary::Pair& pair) {
        const traffic::Flow& sum = pair.sum;
        return Row{pair.client,
                   pair.server,
                   sum.port == 0 ? "" : whole(sum.port),
                   whole(sum.per_second.messages),
                   size_text(sum.per_second.bytes),
                   sum.connections_per_second > 0 ? fmt::format("{:.1f}", sum.connections_per_second) : "",
                   sum.reason.empty() ? "shm" : "tcp",
                   sum.reason};
      });
}

Table table_of_services(const traffic::Summary& summary, size_t most) {
  return table_of({"SERVICE", "VMS", "CORES", "IN KERNEL", "MESSAGES/S", "LOCAL", "ON RINGS"}, "<>>>>>>",
                  summary.services, most, [](const traffic::Summary::Service& service) {
                    return Row{service.name,
                               std::to_string(service.vms),
                               fmt::format("{:.2f}", service.cores),
                               fmt::format("{:.2f}", service.kernel_cores),
                               whole(service.messages.all),
                               percent(service.messages.local_share()),
                               percent(service.messages.ring_share())};
                  });
}

Table table_of_moves(const advice::Advice& advice, size_t most) {
  return table_of({"MOVE", "FROM", "TO", ""}, "<<<<", advice.moves, most, [](const advice::Move& move) {
    return Row{move.vm, move.from, move.to, move.overfills ? "overfills its host until a later move" : ""};
  });
}

Table table_of_messages(const nlohmann::json& services, const std::string& heading) {
  return table_of({"SERVICE", heading}, "<>", services, 20, [](const nlohmann::json& service) {
    return Row{service.at("name"), whole(service.at("messages_per_second"))};
  });
}

std::string sentence_on(const traffic::View& view, const traffic::Summary& summary) {
  return fmt::format("{} on {} sent {:.0f} messages a second. {} stayed on one host and {} used rings.",
                     counted(view.vms.size(), "VM"), counted(view.hosts.size(), "host"), summary.messages.all,
                     percent(summary.messages.local_share()), percent(summary.messages.ring_share()));
}

std::string sentence_on(const advice::Advice& advice) {
  if (advice.moves.empty() && advice.affinities.empty())
    return "No move within these limits would bring more messages onto rings.";
  return fmt::format(
      "{}{} would take the local share of messages from {} to {}.", counted(advice.moves.size(), "move"),
      advice.prefers_same_host ? ", with callers that prefer a replica on their own host," : "",
      percent(advice.local_share_before), percent(advice.local_share_after));
}

std::string sentence_on(const advice::Setting& setting) {
  return printable(fmt::format("{} {}: {}.", setting.service, setting.finding, setting.cure));
}

}  // namespace nearwire::cli
