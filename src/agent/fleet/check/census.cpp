#include "agent/fleet/check/census.hpp"

#include <fcntl.h>

#include <algorithm>
#include <utility>

#include "agent/fleet/transport.hpp"
#include "base/error.hpp"
#include "base/netns.hpp"

namespace nearwire::fleet {
namespace {

// What overhearing costs the VM for each segment that it gets, and the agent for each census.
constexpr std::chrono::nanoseconds kSegmentCost = 500ns;
constexpr std::chrono::nanoseconds kListeningCost = 100us;
constexpr size_t kMostOverheard = 8192;  // between two listings, which forget the connections that have ended

uint64_t hash_of_flow(const sockets::Flow& flow) {
  return hash_of({reinterpret_cast<const char*>(&flow), sizeof flow});
}

sockets::Flow through(const sockets::Redirections& translations, const sockets::Flow& flow) {
  const auto found = translations.find(flow);
  return found == translations.end() ? flow : found->second;
}

}  // namespace

Translator::Translator(int netns)
    : netns_(base::check(fcntl(netns, F_DUPFD_CLOEXEC, 0), "cannot hold a network namespace")),
      services_(netns_.get()) {}

Translator::Table Translator::read_after(Time time) {
  const auto last_if_good = [&] {
    const std::lock_guard lock(mutex_);
    return began_ > time ? table_ : nullptr;
  };
  if (Table table = last_if_good()) return table;
  const std::lock_guard reading(reading_);
  if (Table table = last_if_good()) return table;
  const Time began = steady_now();
  Table table = std::make_shared<const sockets::Redirections>(services_.redirections());
  const std::lock_guard lock(mutex_);
  began_ = began;
  return table_ = table;
}

Translator::Table Translator::look_up(const std::vector<sockets::Flow>& flows, Time time) {
  std::unique_lock reading(reading_);
  std::optional<sockets::Redirections> found = services_.look_up(flows);
  reading.unlock();
  return found ? std::make_shared<const sockets::Redirections>(std::move(*found)) : read_after(time);
}

sockets::Flow beyond(const sockets::Redirections& by_vm, const sockets::Redirections& by_host,
                     const sockets::Flow& flow) {
  return through(by_host, through(by_vm, flow));
}

Census::Census(std::shared_ptr<Translator> vm)
    : vm_(std::move(vm)), counters_(vm_->netns()), table_(vm_->netns()) {}

// In this order, so that no handshake stands in for an earlier `connect`.
bool Census::is_out_of_date() {
  overhear();
  const int64_t earlier = segments_;
  const int64_t opened = counts_.opened();
  counts_ = counters_.connections(&segments_);
  const Time now = steady_now();
  // To stop listening costs a listing, so it begins only while connections are still being opened.
  is_listening_cheaper_ = (handshakes_ || counts_.opened() != opened) && now - opened_ < kLongestListening &&
                          kListeningCost + (segments_ - earlier) * kSegmentCost < listing_took_;
  if (!is_listening_cheaper_) rest();
  if (probes_ && probes_->has_more()) listed_ = kNever;
  if (counts_.opened() != opened) opened_ = now;
  return counts_ != counted_ || !fresh_.empty() || now - listed_ >= kLongestTrust;
}

// From now on nothing would show a socket that has been restored since the last listing.
void Census::rest() {
  if (handshakes_) listed_ = kNever;
  handshakes_.reset();
  probes_.reset();
  known_ = decltype(known_)();
}

Census::Result Census::take(Translator& host, Time asked) try {
  Result result{.is_whole = !has_overheard_all() || asked - listed_ >= kLongestTrust};
  // A listing may lack an overheard flow, which has no socket while its listener answers with a cookie.
  std::vector<sockets::Flow> flows = std::exchange(fresh_, {});
  if (result.is_whole) std::ranges::copy(list(asked), std::back_inserter(flows));
  for (Translator* translator : {vm_.get(), &host}) {
    if (flows.empty()) break;
    const auto table = result.is_whole ? translator->read_after(asked) : translator->look_up(flows, asked);
    for (sockets::Flow& flow : flows) flow = through(*table, flow);
    result.is_translated = !table->empty();
  }
  for (const sockets::Flow& flow : flows) result.peers.insert(flow.remote.address);
  counted_ = counts_;
  if (!result.is_whole) peers_.insert(result.peers.begin(), result.peers.end());
  // A listing misses a socket in the moment in which CRIU rebuilds it, so the one before counts too.
  if (result.is_whole) result.peers.merge(std::exchange(peers_, result.peers));
  return result;
} catch (const std::exception&) {
  listed_ = kNever;
  throw;
}

// A repeat, or the answer to a `connect` that was listed, explains nothing.
void Census::overhear() {
  const auto note = [this](const sockets::Flow& flow, bool is_answer) {
    fresh_.push_back(flow);
    if (known_.insert(hash_of_flow(flow)).second) ++(is_answer ? explained_.dialled : explained_.accepted);
  };
  if (handshakes_ && (!handshakes_->receive(note) || known_.size() > most_known_)) rest();
}

bool Census::has_overheard_all() const {
  return handshakes_ && counts_.dialled == explained_.dialled && counts_.accepted <= explained_.accepted &&
         counts_.established - counted_.established <= counts_.opened() - counted_.opened();
}

// A call that is made between the counts and the end of the listing is never explained, and so brings on
// another listing. A census may have waited long for its turn, so one that is listening counts again.
std::vector<sockets::Flow> Census::list(Time asked) {
  overhear();
  const TrafficCounters::Connections before = handshakes_ ? counters_.connections() : counts_;
  if (is_listening_cheaper_ && !handshakes_) {
    const base::NetnsVisit visit(vm_->netns());
    probes_.emplace();
    handshakes_.emplace();
  }
  const auto began = std::chrono::steady_clock::now();
  std::vector<sockets::Flow> flows = table_.flows();
  listing_took_ = std::chrono::steady_clock::now() - began;
  listed_ = asked;
  if (!handshakes_) return flows;
  // These may be younger than the table of translations, so the next census looks them up.
  if (before.opened() != counts_.opened()) {
    std::ranges::copy_if(flows, std::back_inserter(fresh_),
                         [this](const sockets::Flow& flow) { return !known_.contains(hash_of_flow(flow)); });
  }
  known_.clear();
  most_known_ = flows.size() + kMostOverheard;
  explained_ = before;
  overhear();
  explained_.dialled = before.dialled;  // those answers may be to calls that had been counted
  for (const sockets::Flow& flow : flows) known_.insert(hash_of_flow(flow));
  return flows;
}

}  // namespace nearwire::fleet
