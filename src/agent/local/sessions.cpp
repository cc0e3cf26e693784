#include <fcntl.h>

#include "agent/local/dead_peers.hpp"
#include "agent/local/kinship.hpp"
#include "agent/local/loans.hpp"
#include "agent/local/local.hpp"
#include "agent/local/recalls.hpp"
#include "agent/processes/program_ends.hpp"
#include "base/log.hpp"
#include "protocol/channel/waking.hpp"
#include "sockets/helper_rules.hpp"
#include "sockets/tickets.hpp"

namespace nearwire::agent {
namespace {

// A guest also hangs up when it changes its rights or needs the descriptor. A process that dies loses its
// memory before its session.
bool has_died(Session& session) {
  return session.has_ended() && session.process().has_exited();
}

// The broker learns that it is over when the last copy has gone.
struct ChannelRecall {
  KeptSlots slots;
  std::vector<SlotEnd> writers;  // that are left
  std::shared_ptr<const Process> process;
  Acquaintance known;
  Clock::time_point awaits_death_until;

  // An ended VM's link may be gone, so a recall could take bytes from their reader and never deliver them.
  // Its sockets are soon aborted or closed, and their bytes then stay in their rings.
  [[nodiscard]] bool awaits_death() const {
    const auto owes_bytes = [](const SlotEnd& end) { return channel::has_unread(end.outgoing()); };
    return Clock::now() < awaits_death_until && std::ranges::any_of(writers, owes_bytes) &&
           !process->is_ending();
  }
};

// Well within the time for which a seal waits (broker/sealing.hpp).
constexpr std::chrono::milliseconds kAwaitingDeath{400};
constexpr std::chrono::milliseconds kBetweenLooksForDeath{10};

// The kernel may lack memory for the bytes, or another recall may have the socket.
void keep_recalling(asio::io_context& loop, const Errands& errands, std::shared_ptr<ChannelRecall> work,
                    Clock::duration pause) {
  errands.add([&loop, errands, work = std::move(work), pause] {
    const bool is_early = work->awaits_death();
    if (!is_early) work->writers = recall_ends(*work->process, work->writers, Scope::kChannel, &work->known);
    if (work->writers.empty()) return;
    asio::post(loop, [&loop, errands, work, pause = is_early ? kBetweenLooksForDeath : pause] {
      const auto timer = std::make_shared<asio::steady_timer>(loop, pause);
      timer->async_wait([&loop, errands, work, pause, timer](std::error_code) {
        keep_recalling(loop, errands, work, std::min<Clock::duration>(2 * pause, std::chrono::seconds(1)));
      });
    });
  });
}

}  // namespace

// Sessions leave half of the VM's descriptors for its channels and callers.
bool Local::has_room_for_session(const Site& site) {
  const auto others = std::ssize(site.sessions);
  return std::cmp_less(others, kMostSessionsInVm) &&
         others * Session::kDescriptors <= site.descriptors->room();
}

Session& Local::begin_session(Site& site, Session::Greeting greeting) {
  networks_.add(site);  // which hears earlier events first, so that they do not count against its new rings
  Session::Handler& handler = *this;
  const bool may_have_channels = !greeting.socket || greeting.keeps_channels;
  const auto session =
      std::make_shared<Session>(hearing_, SessionId{++numbers_}, site, handler, std::move(greeting));
  const pid_t pid = session->process().pid();
  session->mailbox().agent_features.store(wire::Mailbox::kAgentFeatures);
  session->mailbox().seconds_to_leave.store(0);
  session->mailbox().mapless_at.store(0);  // it may be of another machine
  keep_ports_on_tcp(session->mailbox(), tcp_ports_);
  keep_on_tcp(session->mailbox(), false);
  session->mailbox().keeps_first_exchange.store(keeps_first_exchange_ ? 1 : 0);
  note_network_change(session->mailbox(), session->network_changed);  // likewise
  session->has_unknown_peers = may_have_channels;
  sessions_.emplace(session->id(), session.get());
  intake_.add(&site, session->mailbox(), may_have_channels);
  site.sessions.insert(session);
  site.idle_guests.remove(pid);
  homes_.add(session->mailbox().home, pid, [&site](auto job) { site.errands.add(std::move(job)); });
  broker_(to_broker::Began{site.id, session->id(), pid});
  session->start();
  return *session;
}

void Local::greet(Site& site, Session::Greeting greeting) {
  site.idle_guests.remove(greeting.process->pid());
  if (auto absent = absent_.extract({&site, greeting.process->pid()})) {
    Session& session = *absent.mapped();
    if (session.is_continued_by(greeting)) {
      session.resume(std::move(greeting));
      return broker_(to_broker::Resumed{session.id()});
    }
    ended(session);
  }
  if (has_room_for_session(site)) {
    begin_session(site, std::move(greeting));
    return;
  }
  // With no notice in its mailbox, the guest calls again ever less often.
  count_bytes(greeting.pager->mailbox(), totals_, site.name);
  log::debug("session_refused", {{"vm", site.name}, {"pid", greeting.process->pid()}});
  site.discard(std::move(greeting.socket));
}

bool Local::is_ignored(Session& asker, const wire::Meet& wish) const {
  return (wish.flags & wire::Meet::kIsBusy) == 0 && !intake_.is_let_in(&asker.site(), asker.mailbox());
}

// Many processes never offer, and are spared the look.
void Local::name_group(Session& session) {
  if (std::exchange(session.is_group_named, true)) return;
  broker_(to_broker::InGroup{session.id(), MemoryGroup::of(session.process().read("cgroup"))});
}

// Reading a ticket takes its socket's lock, which the guest can hold. The rules may be newer than the watch's
// last look at them. If either cannot be read, the broker hears no name and declines.
void Local::ask_to_meet(Session& session, const wire::Meet& wish) {
  if (is_ignored(session, wish)) return;
  name_group(session);
  if (session.name != 0) return broker_(to_broker::AskedToMeet{session.id(), session.name, wish});
  if (session.wishes.size() < wire::kMostChannels) session.wishes.push_back(wish);
  if (session.wishes.size() > 1) return;
  struct Findings {
    uint64_t name;
    bool has_helpers, host_has_helpers;
    to_broker::Kinship kinship;
  };
  auto job = [bell = base::Descriptor(fcntl(session.pager()->bell(), F_DUPFD_CLOEXEC, 0)),
              own = session.site().netns, hosts = networks_.hosts_netns(), process = session.shared_process(),
              flags = wish.flags] {
    try {
      return Findings{sockets::look_at_ticket(bell.get()).name,
                      sockets::has_helper_rules(own->descriptor.get()),
                      sockets::has_helper_rules(hosts->get()), kinship_of(*process, flags)};
    } catch (const std::system_error& error) {
      log::debug("firewall_not_read", {{"error", error.what()}});
      return Findings{};
    }
  };
  session.site().namings.add(std::move(job), [this, id = session.id()](std::future<Findings> result) {
    if (!sessions_.contains(id)) return;
    Session& asker = *sessions_.at(id);
    const Findings found = result.get();
    if (found.has_helpers) broker_(to_broker::HelpersFound{asker.site().id});
    if (found.host_has_helpers) broker_(to_broker::HostsHelpersFound{});
    std::erase_if(asker.wishes, [&](const wire::Meet& each) { return is_ignored(asker, each); });
    if (!asker.wishes.empty()) asker.name = found.name;  // the first wish to be heard has the kinship
    for (const wire::Meet& each : std::exchange(asker.wishes, {}))
      broker_(to_broker::AskedToMeet{id, found.name, each, found.kinship});
  });
}

void Local::said(Session& session, const Request& request) {
  const auto pass_on = [&]<typename Message>(const Message& message) {
    if constexpr (std::is_same_v<Message, wire::Offer>) name_group(session);
    if constexpr (std::is_same_v<Message, wire::Meet>) {
      ask_to_meet(session, message);
    } else if constexpr (std::is_constructible_v<decltype(to_broker::AskedRecall::message), Message>) {
      broker_(to_broker::AskedRecall{session.site().id, message});
    } else if constexpr (std::is_constructible_v<decltype(to_broker::Said::message), Message>) {
      broker_(to_broker::Said{session.id(), message});
    } else if constexpr (!std::is_same_v<Message, Unknown>) {
      log::debug("guest_dropped", {{"vm", session.site().name}, {"pid", session.process().pid()}});
      ended(session);
    }
  };
  std::visit(pass_on, request);
}

void Local::ended(Session& session) {
  const auto absent = absent_.find({&session.site(), session.process().pid()});
  if (absent != absent_.end() && absent->second == &session) absent_.erase(absent);
  if (!session.stop_hearing()) return;
  const std::string& vm = session.site().name;
  session.mailbox().has_succeeded.load() != 0 ? note_program_success(vm) : note_program_failure(vm);
  const bool is_dead = has_died(session);
  broker_(to_broker::Ended{session.id(), is_dead, is_dead});
}

void Local::close(Session& session) {
  ended(session);  // the broker may not have heard that it began
  Site& site = session.site();
  count_bytes(session.mailbox(), totals_, site.name);
  homes_.remove(session.mailbox().home);
  intake_.remove(&site, session.mailbox());
  session.close();
  told_of_far_.erase(&session);
  sessions_.erase(session.id());
  site.sessions.erase(session.shared_from_this());
}

void Local::act(to_local::HangUp& /*message*/, Session& session) {
  close(session);
}

void Local::act(to_local::Dismiss& /*message*/, Site& site) {
  if (!site.sessions.empty()) site.idle_guests.forget_ended();
  while (!site.sessions.empty()) {
    Session& session = **site.sessions.begin();
    const Process& process = session.process();
    site.idle_guests.add(process.pid(),
                         IdleGuests::bell_of(process, session.mailbox().bell_descriptor.load()));
    close(session);
  }
}

void Local::announce_stop(std::chrono::seconds grace) {
  const uint64_t now = __builtin_ia32_rdtsc();  // once, so that both ends of a channel are due together
  for (const auto& [id, session] : sessions_) {
    session->mailbox().stopped_at.store(now);
    session->mailbox().seconds_to_leave.store(grace.count());
  }
  homes_.remove_all_but_busy();
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::milliseconds(500);
  for (const auto& [id, session] : sessions_) {
    const auto left = deadline - std::chrono::steady_clock::now();
    session->site().errands.await_idle(std::chrono::ceil<std::chrono::milliseconds>(left));
  }
}

void Local::look_for_socket_maps() {
  if (sessions_.empty()) return;
  maps_.look([this](uint64_t mapless_at) {
    for (const auto& [id, session] : sessions_) session->mailbox().mapless_at.store_release(mapless_at);
  });
}

void Local::count() {
  for (const auto& [id, session] : sessions_) count_bytes(session->mailbox(), totals_, session->site().name);
}

void Local::act(to_local::Examine& message, Site& site) {
  std::vector<Examiner::Case> cases;
  cases.reserve(message.items.size());
  for (to_local::Examine::Item& item : message.items) {
    const auto found = sessions_.find(item.session);
    cases.push_back({std::move(item), found == sessions_.end() ? nullptr : found->second->shared_process()});
  }
  examiner_.examine(site, std::move(cases));
}

void Local::act(to_local::Arrival& message) {
  for (const Session* session : told_of_far_) session->mailbox().mark_arrival(message.address_hash);
}

void Local::act(to_local::KeepPorts& message) {
  keeps_first_exchange_ = message.first_exchange;
  for (const auto& [id, session] : sessions_)
    session->mailbox().keeps_first_exchange.store(keeps_first_exchange_ ? 1 : 0);
  const bool frees_any = !std::ranges::includes(message.ports, tcp_ports_);
  if (std::exchange(tcp_ports_, message.ports) == message.ports) return;
  for (const auto& [id, session] : sessions_) {
    if (frees_any) intake_.take_in_again(&session->site(), session->mailbox());
    keep_ports_on_tcp(session->mailbox(), tcp_ports_);
  }
  broker_(to_broker::PortsKept{});
}

void Local::act(to_local::KeepOnTcp& message, Session& session) {
  if (!message.is_kept && session.mailbox().is_kept_on_tcp.load() != 0)
    intake_.take_in_again(&session.site(), session.mailbox());
  keep_on_tcp(session.mailbox(), message.is_kept);
}

void Local::act(to_local::Tell& message, Session& session) {
  if (std::holds_alternative<wire::Far>(message.message)) told_of_far_.insert(&session);
  if (const auto* grant = std::get_if<wire::Grant>(&message.message); grant && grant->peers_netns != 0)
    networks_.add_peer(session, grant->peers_netns);
  std::visit([&](const auto& letter) { session.send(letter, message.enclosures); }, message.message);
}

void Local::act(to_local::Notify& message, Session& session) {
  message.wakes ? session.pager()->page(message.notices) : session.pager()->post(message.notices);
}

// If it fails, the broker's next look at the ring asks again.
void Local::act(to_local::Recall& message, Session& session) {
  session.site().errands.add([message = std::move(message), process = session.shared_process()] {
    recall_ends(*process, {message.writer}, Scope::kSlot);
  });
}

void Local::act(to_local::Wake& message, Session& session) {
  const SlotEnd& end = message.end;
  channel::announce(end.memory->doorbell_of(end.side, end.desk), end.slot, end.incoming());
  wake_sleepers(end.incoming().sleeping);
  session.pager()->page(wire::Mailbox::kSeals);
}

void Local::act(to_local::Probe& message, Session& session) {
  prober_.probe(session, std::move(message));
}

void Local::act(to_local::Widen& message, Session& session) {
  session.site().errands.add([message = std::move(message), process = session.shared_process()] {
    widen_buffer(*process, message.end, message.request);
  });
}

void Local::act(to_local::BeginSeal& message, Session& session) {
  sealing_.emplace(message.channel, session.pager());
  // The news of its death may still be waiting for its turn.
  const bool is_dead = has_died(session);
  if (is_dead) message.slots.memory().desk(message.side, message.desk).state.fetch_or(channel::Desk::kDied);
  if (message.writers.empty()) return;
  if (!session.heirs.valid()) session.heirs = heirs_in(session.site().netns->inode);
  if (!is_dead)
    draw_lost_resets(rota_.loop(), session, message.slots.file(), message.writers, message.peers_vm);
  const Acquaintance known{session.heirs, message.slots.file()->inode(), message.peers_vm};
  auto work = std::make_shared<ChannelRecall>(
      ChannelRecall{std::move(message.slots), std::move(message.writers), session.shared_process(), known,
                    message.has_vm_ended ? Clock::now() + kAwaitingDeath : Clock::time_point()});
  if (!is_dead)
    return keep_recalling(rota_.loop(), session.site().errands, std::move(work),
                          std::chrono::milliseconds(1));
  session.site().errands.add([work = std::move(work)] {
    recall_from_heirs(work->known.heirs, work->writers, Peers::kAreBeingRecalled);
  });
}

void Local::act(to_local::EndSeal& message) {
  while (const auto side = sealing_.extract(message.channel)) side.mapped()->page(wire::Mailbox::kSeals);
}

}  // namespace nearwire::agent
