#include "assess/assess.hpp"

#include <array>
#include <future>
#include <map>
#include <thread>

#include "assess/usage.hpp"
#include "sockets/traffic.hpp"
#include "traffic/services.hpp"

namespace nearwire::assess {
namespace {

using nlohmann::json;
using sockets::Amount;
using Clock = std::chrono::steady_clock;

// A connection that lives for less than this may close unseen.
constexpr std::chrono::milliseconds kBetweenReadings{100};
constexpr std::chrono::seconds kBetweenSearches{1};
// A connection with fewer has too little to gain.
constexpr uint64_t kWorthwhileSegments = 8;
// A connection pays for its rings if it lasts, or if it carries so many messages, with one more for each
// kBytesPerPoint. journal/forecast.md has the measurements.
constexpr double kLastingSeconds = 2;
constexpr double kMessagesToPay = 60;
constexpr double kBytesPerPoint = 16384;

// One end of a connection.
struct End {
  const Place* place;
  sockets::Traffic::Connection latest;
  Amount sent;          // while it was watched
  double first_at;      // the time of the first reading that found it
  double open_at = -1;  // the time of the last reading that found it open
};

// What a place has sent on connections that closed before they were read again.
struct Unseen {
  Amount sent;
  uint64_t connections = 0;
};

struct Record {
  std::map<uint64_t, End> ends;  // by cookie
  std::map<const Place*, Unseen> unseen;
  Holders holders;
  double seconds = 0;

  [[nodiscard]] bool has_closed(const End& end) const { return end.open_at < seconds; }
  [[nodiscard]] Holder holder_of(const End& end) const {
    const auto found = holders.find(end.latest.inode);
    return found == holders.end() ? Holder{"?"} : found->second;
  }
};

void take_reading(const Place& place, sockets::TrafficReader& reader, Record& record) {
  const sockets::Traffic traffic = reader.read(sockets::TrafficReader::Scope::kAll);
  record.unseen[&place].sent += traffic.unseen;
  record.unseen[&place].connections += traffic.opened;
  for (const auto& connection : traffic.connections) {
    End& end =
        record.ends.try_emplace(connection.cookie, End{&place, connection, {}, record.seconds}).first->second;
    // A closed socket has no inode to find its program by, so the last record of it while open is kept.
    if (connection.inode != 0) std::tie(end.latest, end.open_at) = std::pair(connection, record.seconds);
    end.sent += connection.recent;
  }
}

// A search can take seconds on a host with many descriptors, and the readings must not wait for it.
Holders search_for_holders(std::future<void> end) {
  Holders holders;
  add_holders(holders);
  for (bool more = true; more; add_holders(holders))
    more = end.wait_for(kBetweenSearches) == std::future_status::timeout;
  return holders;
}

Record watch(const std::vector<Place>& places, std::chrono::duration<double> length) {
  std::vector<sockets::TrafficReader> readers;
  readers.reserve(places.size());
  for (const Place& place : places) readers.emplace_back(place.netns.get());
  Record record;
  std::future<Holders> holders;
  std::promise<void> end;  // It is destroyed first, so an error ends the search too.
  holders = std::async(std::launch::async, search_for_holders, end.get_future());
  const auto began = Clock::now();
  for (bool more = true; more;) {
    record.seconds = std::chrono::duration<double>(Clock::now() - began).count();
    more = record.seconds < length.count();
    for (size_t index = 0; index < places.size(); ++index)
      take_reading(places[index], readers[index], record);
    if (more) std::this_thread::sleep_for(kBetweenReadings);
  }
  end.set_value();
  record.holders = holders.get();
  return record;
}

// A connection's first messages go by TCP. Whatever a place has sent unseen beyond those is taken to be like
// the traffic of its connections that a reading did catch before they closed, and is moved to them.
void attribute_unseen(Record& record) {
  const auto is_sample = [&](const End& end) {
    return record.has_closed(end) && end.sent.segments >= kWorthwhileSegments / 2;
  };
  std::map<const Place*, uint64_t> sampled;  // segments
  for (const auto& [cookie, end] : record.ends) sampled[end.place] += is_sample(end) ? end.sent.segments : 0;
  const auto before = record.unseen;
  for (auto& [cookie, end] : record.ends) {
    const auto& [sent, connections] = before.at(end.place);
    const uint64_t first = connections * kWorthwhileSegments / 2;
    if (!is_sample(end) || sent.segments <= first) continue;
    const double share = static_cast<double>(sent.segments - first) / static_cast<double>(sent.segments) *
                         static_cast<double>(end.sent.segments) / static_cast<double>(sampled.at(end.place));
    const Amount moved{static_cast<uint64_t>(share * static_cast<double>(sent.bytes)),
                       static_cast<uint64_t>(share * static_cast<double>(sent.segments))};
    end.sent += moved;
    Amount& rest = record.unseen.at(end.place).sent;
    rest = {rest.bytes - moved.bytes, rest.segments - moved.segments};
  }
}

// Finds the other end of each connection that has both on this host.
class Peers {
 public:
  explicit Peers(const Record& record) : record_(record) {
    for (const auto& [cookie, end] : record.ends) {
      for (const sockets::Flow& flow : ever_vaguer(end.latest.flow))
        by_flow_.emplace(key_of(end, flow), &end);
    }
    // A server's own firewall may have redirected the port that its client dialled.
    for (const auto& [cookie, end] : record.ends) by_flow_.emplace(key_of(end, end.latest.translated), &end);
  }

  // A connection may close between the readings of its two places. Another end at the peer's port, or else at
  // its address, then stands for the peer.
  [[nodiscard]] const End* of(const End& end) const {
    for (const sockets::Flow& flow : ever_vaguer(end.latest.translated.reversed())) {
      if (const auto found = by_flow_.find(key_of(end, flow)); found != by_flow_.end()) return found->second;
      if (!record_.has_closed(end)) break;
    }
    return nullptr;
  }

 private:
  using Key = std::pair<sockets::Flow, const Place*>;

  static std::array<sockets::Flow, 3> ever_vaguer(const sockets::Flow& flow) {
    std::array flows{flow, flow, flow};
    flows[1].remote.port = flows[2].remote.port = flows[2].local.port = 0;
    return flows;
  }

  // Every namespace has the same loopback addresses.
  static Key key_of(const End& end, const sockets::Flow& flow) {
    return {flow,
            flow.local.address.is_loopback() || flow.remote.address.is_loopback() ? end.place : nullptr};
  }

  const Record& record_;
  std::map<Key, const End*> by_flow_;
};

// A large message takes many segments, and it counts by its bytes.
double points_in(const sockets::Traffic::Connection& life) {
  return sockets::messages_in({life.sent, life.segments}, life.segment_bytes) +
         sockets::messages_in({life.received, life.received_segments}, life.segment_bytes) +
         static_cast<double>(life.sent + life.received) / kBytesPerPoint;
}

const char* class_of(const End& end, const End* peer, const Record& record) {
  if (peer == nullptr) return "remote";
  const pid_t holder = record.holder_of(end).pid;
  if (!end.place->is_vm || !peer->place->is_vm || (holder != 0 && holder == record.holder_of(*peer).pid))
    return "host";
  const bool lasts = end.open_at - end.first_at >= std::min(kLastingSeconds, record.seconds);
  return points_in(end.latest) >= (lasts ? kWorthwhileSegments : kMessagesToPay) ? "rings" : "short";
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

json usage_of(const std::vector<Place>& places, std::map<ino_t, traffic::Usage> usages) {
  double cores = 0;
  double kernel_cores = 0;
  for (const Place& place : places) {
    if (!place.is_vm) continue;
    const traffic::Usage& usage = usages[inode_of_netns(place.netns.get())];
    cores += usage.cores;
    kernel_cores += usage.kernel_cores;
  }
  return {{"cores", cores}, {"kernel_cores", kernel_cores}};
}

}  // namespace

json assess(const std::vector<Place>& places, std::chrono::duration<double> length) {
  const ProcessReading processes = read_processes();
  Record record = watch(places, length);
  auto usages = usage_between(processes, read_processes());
  attribute_unseen(record);
  const Peers peers(record);
  const auto party_of = [&](const End& end) { return Party{end.place->name, record.holder_of(end).program}; };
  Amount whole;
  for (const auto& [place, unseen] : record.unseen) whole += unseen.sent;
  std::map<std::string, Amount> classes{{"rings", {}}, {"remote", {}}, {"host", {}}, {"short", whole}};
  Pairs pairs;
  traffic::MessagesByService services;
  for (const auto& [cookie, end] : record.ends) {
    const End* peer = peers.of(end);
    const std::string kind = class_of(end, peer, record);
    classes[kind] += end.sent;
    whole += end.sent;
    if (kind != "rings") continue;
    for (const Place* place : {end.place, peer->place})
      services.add(place->name, sockets::messages_in(end.sent, end.latest.segment_bytes) / record.seconds);
    Pair& pair = pairs[std::minmax(party_of(end), party_of(*peer))];
    pair.sent += end.sent;
    ++pair.ends;
  }
  json report{{"seconds", record.seconds},
              {"vms", std::ranges::count(places, true, &Place::is_vm)},
              {"pairs", ranked(pairs, whole)},
              {"services", services.json()}};
  for (const auto& [kind, amount] : classes) report["classes"][kind] = shares_of(amount, whole);
  report.update(usage_of(places, std::move(usages)));
  return report;
}

}  // namespace nearwire::assess
