#include "agent/fleet/check/vm_check.hpp"

#include <sys/stat.h>

#include <algorithm>
#include <thread>
#include <tuple>
#include <utility>

#include "agent/fleet/transport.hpp"
#include "base/error.hpp"
#include "base/log.hpp"

namespace nearwire::fleet {
namespace {

using State = SocketQuery::State;

bool is_same_file(int one, int other) {
  std::array<struct stat, 2> files{};
  base::check(fstat(one, &files.at(0)) | fstat(other, &files.at(1)), "cannot compare two namespaces");
  return files[0].st_ino == files[1].st_ino;
}

// A VM that is behind finds repeats among its queries, and answering each would put it further behind.
std::vector<SocketQuery> latest_of(std::vector<SocketQuery> queries) {
  const auto name = [](const SocketQuery& query) { return std::tie(query.cookie, query.flow, query.host); };
  std::ranges::sort(queries, [&](const SocketQuery& one, const SocketQuery& other) {
    return name(one) != name(other) ? name(one) < name(other) : one.asked > other.asked;
  });
  const auto is_repeat = [&](const SocketQuery& one, const SocketQuery& other) {
    return name(one) == name(other);
  };
  queries.erase(std::unique(queries.begin(), queries.end(), is_repeat), queries.end());
  return queries;
}

}  // namespace

Ruling CheckContext::rule(const std::string& vm, const AddressKey& peer, Time heard) {
  const std::shared_lock lock(consulting);
  return consult ? consult(vm, peer, heard) : Ruling();
}

void CheckContext::pass_on(const std::string& vm, uint64_t tenant, std::vector<SocketQuery> queries) {
  if (queries.empty()) return;
  for (SocketQuery& query : queries) query.tenant = tenant;
  const std::shared_lock lock(consulting);
  if (relay) relay(vm, std::move(queries));
}

void CheckContext::note_unplugged(const std::string& vm) {
  const std::shared_lock lock(consulting);
  if (unplugged) unplugged(vm);
}

VmCheck::VmCheck(std::shared_ptr<CheckContext> context, std::string name, uint64_t tenant,
                 std::shared_ptr<Translator> vm, std::vector<AddressKey> keys)
    : context_(std::move(context)),
      name_(std::move(name)),
      tenant_(tenant),
      keys_(std::move(keys)),
      is_hosts_(is_same_file(vm->netns(), context_->host.netns())),
      territory_(std::move(vm)),
      retry_delay_(kHeartbeat) {}

Time VmCheck::step(const News& news) try {
  take_in(news);
  const Time next_ping = watch_delivery();
  return is_removed_ ? next_ping : std::min(next_ping, check_connections());
} catch (const std::exception& error) {
  log::warning("connections_not_checked", {{"vm", name_}, {"error", error.what()}});
  end_delivery();
  planner_.suspect_all(translated_ = steady_now());
  const Time delay = std::exchange(retry_delay_, std::min(2 * retry_delay_, kLongestRetryDelay));
  return is_removed_ ? kForever : steady_now() + delay;
}

void VmCheck::take_in(const News& news) {
  const Time now = steady_now();
  is_removed_ |= news.removed;
  if (news.left_by != kForever) left_by_ = news.left_by;
  for (const Address& peer : news.peers) planner_.suspect(peer, now);
  if (news.everything != kNever) planner_.suspect_all(news.everything);
  translated_ = std::max({translated_, news.translated, news.everything});
  planner_.query_all(news.review);
  for (const SocketQuery& query : news.queries) {
    if (query.state == State::kAsked) {
      asked_.push_back(query);
    } else {
      planner_.note_reply(query, now);
    }
  }
  for (const Crash& crash : news.crashes) silence(crash);
}

Time VmCheck::check_connections() {
  // What the detour could not see or reset is made up for as soon as sock_diag works again.
  const SocketTable& table = territory_.table();
  if (table.took_detour() && !table.is_jammed()) planner_.suspect_all(steady_now());
  if (planner_.next_sweep() <= steady_now()) sweep();
  context_->pass_on(name_, tenant_, territory_.replies_to(latest_of(std::exchange(asked_, {}))));
  if (planner_.next_sweep() == kForever) territory_.rest();
  retry_delay_ = kHeartbeat;
  return std::min(planner_.next_sweep(), table.took_detour() ? steady_now() + kHeartbeat : kForever);
}

// CRIU restarts a socket's clocks. Until its peer answers, it has heard nothing since its VM left.
void VmCheck::date_restored_sockets(SocketListing& listing) {
  const Time left_by = std::exchange(left_by_, kForever);
  for (ListedSocket& socket : listing.sockets) {
    if (socket.heard || socket.connecting) {
      restored_.erase(socket.cookie);
    } else if (left_by != kForever || restored_.contains(socket.cookie)) {
      socket.heard_by = restored_.try_emplace(socket.cookie, left_by).first->second;
    }
  }
}

void VmCheck::sweep() {
  const SweepPlanner::SweepScope scope = planner_.due(steady_now());
  SocketListing listing = territory_.list(scope, *context_->host.read_after(translated_));
  date_restored_sockets(listing);
  const auto consult = [this](const Address& peer, Time heard) {
    return context_->rule(name_, {tenant_, peer}, heard);
  };
  bool is_unplugged = false;
  listing.is_unplugged = [&, look = listing.is_unplugged] { return is_unplugged = look(); };
  const Time now = steady_now();
  const SweepOrders orders = planner_.sweep(scope, listing, consult, now);
  if (is_unplugged) context_->note_unplugged(name_);
  const size_t reset = territory_.carry_out(orders);
  const bool was_slow = steady_now() - now >= kSlowSending;
  context_->pass_on(name_, tenant_, territory_.queries_about(orders, now));
  context_->pass_on(name_, tenant_, orders.for_node);
  context_->reset += reset;
  context_->challenged += orders.challenges.size();
  if (reset != 0) log::info("connections_reset", {{"vm", name_}, {"count", reset}});
  if (was_slow && !orders.questions.empty()) std::this_thread::sleep_for(kSlowSending);
}

// The host's own namespace outlives any process.
void VmCheck::silence(const Crash& crash) {
  std::vector<DeadConnections::Beginnings> had;
  std::vector<SocketQuery> words;
  bool has_bytes_left = true;
  bool are_all = false;
  // The witness may be too late for a socket that is aborted here, and knows nothing of a reported crash.
  const auto reset_partners = [&](const std::vector<ListedSocket>& sockets) {
    if (!crash.spare) send_resets(territory_.translator(), keys_, sockets, crash.neighbours);
  };
  try {
    if (!is_hosts_) words = territory_.silence(crash.spare, &had, reset_partners);
    if (!is_hosts_) begin_delivery();
    has_bytes_left = territory_.has_bytes_left();
    are_all = !is_hosts_ && territory_.shows_every_connection();
  } catch (const std::exception& error) {
    log::warning("connections_not_reset", {{"vm", name_}, {"error", error.what()}});
  }
  crash.note.reset();  // a worker that is stopping waits only for the next line
  context_->dead.add(had, are_all, steady_now(), delivering_);
  bool has_carrier = true;
  try {
    await_first_answer();
    has_carrier = territory_.has_carrier();
  } catch (const std::exception& error) {
    log::warning("connections_not_checked", {{"vm", name_}, {"error", error.what()}});
  }
  if (!has_carrier) end_delivery();
  if (!has_bytes_left || !has_carrier) context_->pass_on(name_, tenant_, words);
  if (!has_bytes_left) tell_of_remains(State::kLinkRemains);
  if (!has_carrier) tell_of_remains(State::kNothingRemains);
}

// Partners wait about a second for the first ping's result. So it comes before any look at links, which can
// wait longer than that for the kernel's lock.
void VmCheck::begin_delivery() try {
  if (!sockets::has_running_link(territory_.netns())) return;
  if (!delivery_) delivery_.emplace(territory_.netns(), keys_, steady_now());
  watch_delivery();
} catch (const std::exception& error) {
  log::warning("connections_not_checked", {{"vm", name_}, {"error", error.what()}});
}

// On a busy host the answer can come just after the ping has returned.
void VmCheck::await_first_answer() {
  constexpr int kTries = 5;
  for (int tries = 0; tries < kTries && delivery_ && !*delivering_; ++tries) {
    std::this_thread::sleep_for(kTick / kTries);
    next_ping_ = kNever;
    watch_delivery();
  }
}

Time VmCheck::watch_delivery() {
  if (!delivery_) return kForever;
  const Time now = steady_now();
  if (now < next_ping_) return next_ping_;
  // The ping comes first, since a time in which the agent stood still is no silence.
  const bool has_closed_sockets = territory_.has_closed_sockets();
  const bool answers = has_closed_sockets && delivery_->ping(now);
  if (!has_closed_sockets || delivery_->is_over(name_, now)) {
    end_delivery();
    return kForever;
  }
  if (answers) {
    *delivering_ = true;
    tell_of_remains(State::kDelivers);
  }
  return next_ping_ = now + kHeartbeat;
}

void VmCheck::end_delivery() {
  if (!delivery_) return;
  delivery_.reset();
  *delivering_ = false;
  tell_of_remains(State::kDelivered);
}

void VmCheck::relay_remains(State remains) const {
  if (!context_->relay) return;
  for (const AddressKey& key : keys_)
    context_->relay(name_, {{.state = remains, .tenant = key.tenant, .flow = {{}, {key.address, 0}}}});
}

void VmCheck::report_peers(const std::set<Address>& peers) const {
  std::vector<SocketQuery> words;
  words.reserve(peers.size());
  for (const Address& peer : peers) words.push_back({.state = State::kConnected, .flow = {{}, {peer, 0}}});
  context_->pass_on(name_, tenant_, std::move(words));
}

void VmCheck::tell_of_remains(State remains) const {
  const std::shared_lock lock(context_->consulting);
  relay_remains(remains);
}

}  // namespace nearwire::fleet
