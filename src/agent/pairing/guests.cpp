#include "agent/pairing/guests.hpp"

#include <sys/stat.h>

#include <algorithm>

#include "base/log.hpp"

namespace nearwire::agent {

Guests::Guests(asio::io_context& loop, const Quotas& quotas, RunningTotals& totals,
               const std::filesystem::path& state_folder, std::chrono::seconds probe_interval,
               const std::string& lease_key)
    : loop_(loop),
      totals_(totals),
      channels_(loop, quotas.memory, totals, host_conntrack_, probe_interval, lease_key,
                [this](Session& session, const wire::Offer& message) { pairing_.restore(session, message); }),
      pairing_(loop, channels_, policy_, host_conntrack_),
      hand_backs_(state_folder) {}

std::shared_ptr<Door> Guests::make_door(Vm& vm) {
  return std::make_shared<Door>(
      loop_, vm,
      Door::Handlers{
          [this, &vm](Session::Greeting greeting) { greet(vm, std::move(greeting)); },
          [this](sockets::HandBackService::Request request) {
            return hand_backs_.submit(std::move(request));
          },
          [this, &vm](int socket, const wire::Taken& message) { announce_taking(vm, socket, message); },
          [this, &vm](const wire::Unread& message) { channels_.unread(vm, message); }});
}

// Sessions leave half of the VM's descriptors for its channels and hand-backs.
bool Guests::has_room_for_session(const Vm& vm) const {
  const auto others = std::ssize(sessions_in(vm));
  return std::cmp_less(others, kMostSessionsInVm) && others * Session::kDescriptors <= vm.descriptors->room();
}

Session& Guests::begin_session(Vm& vm, Session::Greeting greeting) {
  Session::Handler& handler = *this;
  const auto session = std::make_shared<Session>(loop_, vm, handler, std::move(greeting));
  sessions_[&vm].insert(session);
  vm.idle_guests.remove(session->process().pid());
  homes_.add(session->mailbox().home, session->process().pid(),
             [&vm](auto job) { vm.errands.add(std::move(job)); });
  session->start();
  return *session;
}

void Guests::greet(Vm& vm, Session::Greeting greeting) {
  vm.idle_guests.remove(greeting.process->pid());
  if (auto absent = absent_.extract({&vm, greeting.process->pid()})) {
    Session& session = *absent.mapped();
    if (session.is_continued_by(greeting)) {
      session.resume(std::move(greeting));
      return channels_.resume(session);
    }
    end(session);
  }
  if (has_room_for_session(vm)) {
    begin_session(vm, std::move(greeting));
    return;
  }
  // With no notice in its mailbox, the guest calls again ever less often.
  count_bytes(greeting.pager->mailbox(), totals_, vm.spec.name);
  log::debug("session_refused", {{"vm", vm.spec.name}, {"pid", greeting.process->pid()}});
  vm.discard(std::move(greeting.socket));
}

Session* Guests::absent_session_for(Vm& vm, FoundGuest& guest) {
  const std::pair key(&vm, guest.task);
  if (const auto found = absent_.find(key); found != absent_.end()) return found->second;
  if (!has_room_for_session(vm)) return nullptr;
  FoundGuest::Files files = std::move(guest.files.value());
  return absent_[key] = &begin_session(vm, {{}, files.process, std::move(files.mailbox), guest.pager});
}

std::unordered_set<ino_t> Guests::adopt(const std::map<Vm*, std::shared_ptr<Survey>>& surveys) {
  struct Holder {
    Vm* vm;
    FoundGuest* guest;
    const FoundChannel* found;
  };
  // Only the two processes in its name count: their forked children may have a channel mapped too.
  std::map<ino_t, std::array<std::optional<Holder>, 2>> holders;
  for (const auto& [vm, survey] : surveys) {
    for (FoundGuest& guest : survey->guests) {
      if (!guest.files || guest.pager->mailbox().wire_version != wire::kVersion) continue;
      for (const FoundChannel& found : guest.channels) {
        for (const int side : {0, 1}) {
          if (found.name.pids[side] == guest.task) holders[found.memfd.inode][side] = {vm, &guest, &found};
        }
      }
    }
  }
  std::unordered_set<ino_t> adopted;
  for (const auto& [inode, by_side] : holders) {
    const auto& [one, other] = by_side;
    if (!one || !other || !one->found->file || !channels_.may_adopt(one->found->name, *one->found->file))
      continue;
    const std::array sessions{absent_session_for(*one->vm, *one->guest),
                              absent_session_for(*other->vm, *other->guest)};
    if (sessions[0] == nullptr || sessions[1] == nullptr) continue;
    channels_.adopt(one->found->name, one->found->file, sessions);
    adopted.insert(inode);
  }
  if (!adopted.empty()) log::info("channels_adopted", {{"channels", adopted.size()}});
  return adopted;
}

void Guests::count(const Survey& swept, const std::string& vm) {
  for (const FoundGuest& guest : swept.guests) {
    if (guest.pager && guest.pager->mailbox().wire_version == wire::kVersion)
      count_bytes(guest.pager->mailbox(), totals_, vm);
  }
}

void Guests::announce_taking(Vm& vm, int socket, const wire::Taken& message) {
  struct stat taken {};
  // Only a socket has a cookie. Asking any other kind of file for its inode could block for ever.
  const auto cookie = socket_option<uint64_t>(socket, SO_COOKIE);
  if (cookie == UINT64_MAX || fstat(socket, &taken) != 0) return;
  for (const auto& session : sessions_in(vm)) {
    const auto held = session->process().socket_at(message.descriptor);
    if (!held || held->inode != taken.st_ino) continue;
    pairing_.withdraw(*session, message.descriptor);
    channels_.seal_all_of(*session);
    session->pager()->page(wire::Mailbox::kSeals);
  }
}

void Guests::end(Session& session) {
  const Vm& vm = session.vm();
  channels_.seal_all_of(session);
  pairing_.forget(session);
  count_bytes(session.mailbox(), totals_, vm.spec.name);
  homes_.remove(session.mailbox().home);
  session.close();
  if (const auto absent = absent_.find({&vm, session.process().pid()});
      absent != absent_.end() && absent->second == &session) {
    absent_.erase(absent);
  }
  auto& sessions = sessions_[&vm];
  sessions.erase(session.shared_from_this());
  if (sessions.empty()) sessions_.erase(&vm);
}

void Guests::dismiss(Vm& vm) {
  if (!sessions_in(vm).empty()) vm.idle_guests.forget_ended();
  while (!sessions_in(vm).empty()) {
    Session& session = **sessions_in(vm).begin();
    const Process& process = session.process();
    vm.idle_guests.add(process.pid(), IdleGuests::bell_of(process, session.mailbox().bell_descriptor.load()));
    end(session);
  }
  if (vm.departed) channels_.note_departure(vm);
}

const Guests::Sessions& Guests::sessions_in(const Vm& vm) const {
  static const Sessions none;
  const auto found = sessions_.find(&vm);
  return found == sessions_.end() ? none : found->second;
}

void Guests::enforce(Policy policy) {
  policy_ = std::move(policy);
  channels_.seal_if([&](const HeldChannel& link) {
    return policy_.drained || policy_.vms.contains(link.vm(0).spec.name) ||
           policy_.vms.contains(link.vm(1).spec.name) || link.carries_any_of(policy_.ports);
  });
  pairing_.retry_all();
}

void Guests::count() {
  for (const auto& [vm, sessions] : sessions_) {
    for (const auto& session : sessions) count_bytes(session->mailbox(), totals_, vm->spec.name);
  }
}

}  // namespace nearwire::agent
