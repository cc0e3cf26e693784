#include "assess/assess.hpp"

#include <map>
#include <thread>

#include "sockets/traffic.hpp"

namespace nearwire::assess {
namespace {

using nlohmann::json;
using sockets::Amount;
using Clock = std::chrono::steady_clock;

// A connection that lives for less than this may close unseen, and then counts as short.
constexpr std::chrono::milliseconds kBetweenReadings{100};
constexpr std::chrono::seconds kBetweenSearches{1};
// About as much as a connection carries before the guest offers it.
constexpr uint64_t kWorthwhileSegments = 8;
constexpr uint64_t kWorthwhileBytes = 65536;

// One end of a connection.
struct End {
  const Place* place;
  sockets::Traffic::Connection latest;
  Amount sent;  // while it was watched
};

struct Record {
  std::map<uint64_t, End> ends;  // by cookie
  Amount unseen;
  std::unordered_map<uint64_t, std::string> programs;  // by inode
  double seconds = 0;
};

void take_reading(const Place& place, sockets::TrafficReader& reader, Record& record) {
  const sockets::Traffic traffic = reader.read(sockets::TrafficReader::Scope::kAll);
  record.unseen += traffic.unseen;
  for (const auto& connection : traffic.connections) {
    End& end = record.ends.try_emplace(connection.cookie, End{&place, connection, {}}).first->second;
    // A closed socket has no inode to find its program by, so the last record of it while open is kept.
    if (connection.inode != 0) end.latest = connection;
    end.sent += connection.recent;
  }
}

Record watch(const std::vector<Place>& places, std::chrono::duration<double> length) {
  std::vector<sockets::TrafficReader> readers;
  readers.reserve(places.size());
  for (const Place& place : places) readers.emplace_back(place.netns.get());
  Record record;
  const auto began = Clock::now();
  Clock::time_point next_search;
  for (bool more = true; more;) {
    const auto now = Clock::now();
    record.seconds = std::chrono::duration<double>(now - began).count();
    more = record.seconds < length.count();
    for (size_t index = 0; index < places.size(); ++index)
      take_reading(places[index], readers[index], record);
    if (now >= next_search || !more) {
      add_programs(record.programs);
      next_search = Clock::now() + kBetweenSearches;
    }
    if (more) std::this_thread::sleep_for(kBetweenReadings);
  }
  return record;
}

// Finds the other end of each connection that has both on this host.
class Peers {
 public:
  explicit Peers(const Record& record) {
    for (const auto& [cookie, end] : record.ends) by_flow_.emplace(key_of(end, end.latest.flow), &end);
  }

  [[nodiscard]] const End* of(const End& end) const {
    const auto found = by_flow_.find(key_of(end, end.latest.translated.reversed()));
    return found == by_flow_.end() ? nullptr : found->second;
  }

 private:
  using Key = std::pair<sockets::Flow, const Place*>;

  // Every namespace has the same loopback addresses.
  static Key key_of(const End& end, const sockets::Flow& flow) {
    return {flow,
            flow.local.address.is_loopback() || flow.remote.address.is_loopback() ? end.place : nullptr};
  }

  std::map<Key, const End*> by_flow_;
};

const char* class_of(const End& end, const End* peer) {
  if (peer == nullptr) return "remote";
  if (!end.place->is_vm || !peer->place->is_vm) return "host";
  const bool is_worthwhile = end.sent.segments + peer->sent.segments >= kWorthwhileSegments ||
                             end.latest.sent + end.latest.received >= kWorthwhileBytes;
  return is_worthwhile ? "rings" : "short";
}

json shares_of(const Amount& part, const Amount& whole) {
  const auto share = [](uint64_t of, uint64_t in) {
    return in == 0 ? 0 : static_cast<double>(of) / static_cast<double>(in);
  };
  return {{"bytes", part.bytes},
          {"messages", part.segments},
          {"byte_share", share(part.bytes, whole.bytes)},
          {"message_share", share(part.segments, whole.segments)}};
}

struct Pair {
  Amount sent;
  size_t ends = 0;
};
using Party = std::pair<std::string, std::string>;  // a VM and a program
using Pairs = std::map<std::pair<Party, Party>, Pair>;

json ranked(const Pairs& pairs, const Amount& whole) {
  std::vector<json> list;
  for (const auto& [parties, pair] : pairs) {
    json& entry = list.emplace_back(shares_of(pair.sent, whole));
    entry["connections"] = (pair.ends + 1) / 2;
    for (const Party& party : {parties.first, parties.second})
      entry["ends"].push_back({{"vm", party.first}, {"program", party.second}});
  }
  std::ranges::stable_sort(list, std::greater(),
                           [](const json& entry) { return entry.at("messages").get<uint64_t>(); });
  return list;
}

}  // namespace

json assess(const std::vector<Place>& places, std::chrono::duration<double> length) {
  const Record record = watch(places, length);
  const Peers peers(record);
  const auto party_of = [&](const End& end) {
    const auto program = record.programs.find(end.latest.inode);
    return Party{end.place->name, program == record.programs.end() ? "?" : program->second};
  };
  std::map<std::string, Amount> classes{
      {"rings", {}}, {"remote", {}}, {"host", {}}, {"short", record.unseen}};
  Amount whole = record.unseen;
  Pairs pairs;
  for (const auto& [cookie, end] : record.ends) {
    const End* peer = peers.of(end);
    const std::string kind = class_of(end, peer);
    classes[kind] += end.sent;
    whole += end.sent;
    if (kind != "rings") continue;
    Pair& pair = pairs[std::minmax(party_of(end), party_of(*peer))];
    pair.sent += end.sent;
    ++pair.ends;
  }
  json report{{"seconds", record.seconds},
              {"vms", std::ranges::count(places, true, &Place::is_vm)},
              {"pairs", ranked(pairs, whole)}};
  for (const auto& [kind, amount] : classes) report["classes"][kind] = shares_of(amount, whole);
  return report;
}

}  // namespace nearwire::assess
