#include "agent/qemu/remote_local.hpp"

#include <random>

#include "agent/local/local.hpp"
#include "base/error.hpp"
#include "base/log.hpp"
#include "control/protocol.hpp"

namespace nearwire::agent::qemu {
namespace {

uint64_t random_number() {
  std::random_device source;
  return std::uniform_int_distribution<uint64_t>()(source);
}

// The rules by which the host's own kernel's processes are heard.
template <typename Message>
void check_request(const Message& message) {
  if (!std::holds_alternative<Message>(parse_request(std::as_bytes(std::span(&message, 1)), 0)))
    base::fail("a process's request is malformed");
}

bool answers(const to_broker::Finding& finding, const to_local::Examine::Item& item) {
  return finding.ticket == item.ticket && finding.offer.token == item.offer.token &&
         finding.offer.cookie == item.offer.cookie;
}

}  // namespace

RemoteLocal::RemoteLocal(Rota& rota, uint32_t number, VmId vm, std::string name, base::Descriptor port,
                         Handlers handlers)
    : loop_(rota.loop()),
      number_(number),
      vm_(vm),
      name_(std::move(name)),
      handlers_(std::move(handlers)),
      hello_{random_number()} {
  const auto end = [this](serial::Lines::End how) {
    const bool is_closed = how == serial::Lines::End::kClosed;
    give_up(is_closed ? "QEMU has closed the port" : "it writes too long a line, or reads too little",
            is_closed ? End::kClosed : End::kUnfit);
  };
  port_ = std::make_shared<serial::Lines>(
      rota, std::move(port), serial::Lines::Handlers{std::bind_front(&RemoteLocal::receive, this), end});
  port_->write("");
  tell(hello_);
  port_->read();
}

void RemoteLocal::tell(serial::ToVm message) {
  const auto restore = []<typename Id>(Id& id) {
    id = Id{static_cast<uint64_t>(id) % (uint64_t{1} << kOwnBits)};
  };
  const auto restore_ids = [&]<typename Message>(Message& one) {
    if constexpr (requires { one.session; }) restore(one.session);
    if constexpr (std::is_same_v<Message, to_local::Examine>) {
      for (to_local::Examine::Item& item : one.items) restore(item.session);
    }
  };
  std::visit(restore_ids, message);
  port_->write(serial::encode(message));
}

void RemoteLocal::hear(to_local::Message message) {
  const auto carry = [this]<typename Message>(Message& one) {
    if constexpr (requires { this->send(one); }) {
      send(one);
    } else if constexpr (serial::kIsAmong<Message, serial::ToVm>) {
      tell(std::move(one));
    }
  };
  std::visit(carry, message);
}

void RemoteLocal::assign(const serial::Assign& message, const channel::Channel& memory) {
  channels_[&memory] = message.channel;
  tell(message);
}

Ticket RemoteLocal::ask(Clock::duration limit, std::function<void(std::optional<Listing>)> then) {
  const auto answer = std::make_shared<std::optional<Listing>>();
  Question& question =
      questions_->emplace(++tickets_, Question{asio::steady_timer(loop_, limit), answer}).first->second;
  question.limit.async_wait(
      [all = std::weak_ptr(questions_), ticket = tickets_, answer, then = std::move(then)](std::error_code) {
        if (const auto questions = all.lock()) questions->erase(ticket);
        then(std::move(*answer));
      });
  return tickets_;
}

void RemoteLocal::await_vm(std::function<void()> then) {
  tell(serial::Sync{ask(std::chrono::seconds(1), [then = std::move(then)](const auto&) { then(); }),
                    hello_.nonce});
}

void RemoteLocal::list(std::function<void(std::optional<Listing>)> then) {
  tell(serial::List{ask(std::chrono::seconds(3), std::move(then))});
}

void RemoteLocal::check(const serial::Listed& message) {
  const auto found = questions_->find(message.ticket);
  if (found == questions_->end()) return;
  Listing& rows = found->second.so_far;
  rows.insert(rows.end(), message.rows.begin(), message.rows.end());
  rows.resize(std::min(rows.size(), control::kMostListedConnections));
  if (!message.is_last) return;
  *found->second.answer = std::move(rows);
  questions_->erase(found);
}

serial::Slots RemoteLocal::lend(KeptSlots kept, const std::vector<SlotEnd>& ends) {
  serial::Slots slots{++tickets_, channels_.at(&kept.memory()), {}};
  for (const SlotEnd& end : ends) slots.ends.push_back({end.slot, end.side, end.cookie});
  lent_.emplace(slots.ticket, std::move(kept));
  return slots;
}

void RemoteLocal::send(to_local::Examine& message) {
  unexamined_.push_back(message.items);
  tell(std::move(message));
}

void RemoteLocal::send(to_local::Recall& message) {
  tell(serial::Recall{message.session, lend(std::move(message.slots), {message.writer})});
}

void RemoteLocal::send(to_local::Wake& message) {
  tell(serial::Wake{message.session, lend(std::move(message.slots), {message.end})});
}

void RemoteLocal::send(to_local::Probe& message) {
  tell(serial::Probe{message.session, lend(std::move(message.slots), message.senders), message.patience_ms});
}

void RemoteLocal::send(to_local::Widen& message) {
  tell(serial::Widen{message.session, lend(std::move(message.slots), {message.end}), message.request});
}

void RemoteLocal::send(to_local::BeginSeal& message) {
  tell(serial::BeginSeal{message.session, lend(std::move(message.slots), message.writers),
                         static_cast<uint32_t>(message.side)});
}

void RemoteLocal::send(to_local::EndSeal& message) {
  if (std::erase_if(channels_, [&](const auto& entry) { return entry.second == message.channel; }) > 0)
    tell(message);
}

template <typename Id>
Id RemoteLocal::own(Id chosen) const {
  if (origin_of(static_cast<uint64_t>(chosen)) != 0) base::fail("an id is too large");
  return Id{uint64_t{number_} << kOwnBits | static_cast<uint64_t>(chosen)};
}

void RemoteLocal::receive(std::string_view line) try {
  if (line.empty()) return;
  auto message = serial::decode<serial::ToHost>(line);
  const auto take = [this](auto& one) {
    if constexpr (requires { one.vm; }) one.vm = vm_;
    if constexpr (requires { one.session; }) one.session = own(one.session);
    if constexpr (requires { this->check(one); }) {
      check(one);
    } else {
      handlers_.news(one);
    }
  };
  if (const auto* synced = std::get_if<serial::Synced>(&message);
      synced != nullptr && synced->stranger == hello_.nonce)
    return give_up("its agent is new, or has lost the conversation", End::kReplaced);
  const auto* const hello = std::get_if<serial::Hello>(&message);
  is_greeted_ |= hello != nullptr && hello->nonce == hello_.nonce;
  if (is_greeted_) std::visit(take, message);
} catch (const std::exception& error) {
  if (is_greeted_) give_up(std::string(error.what()).substr(0, 200), End::kUnfit);
}

void RemoteLocal::check(const serial::Hello& message) {
  if (message != hello_) base::fail("its agent is of another release of Nearwire");
}

// The host's totals must not wrap around.
void RemoteLocal::check(const serial::Counted& message) const {
  if (std::max(message.on_rings, message.on_tcp) >> 40 == 0) handlers_.news(message);
}

// The VM may correct an offer's peer, to one of the broker's guesses. It knows nothing of the host's
// firewall.
void RemoteLocal::check(to_broker::Examined& message) {
  if (unexamined_.empty() || !std::ranges::equal(message.findings, unexamined_.front(), answers)) return;
  auto item = unexamined_.front().begin();
  for (to_broker::Finding& finding : message.findings) {
    const wire::Endpoint peer = std::exchange(finding.offer, item->offer).remote;
    if (std::ranges::count(item++->guesses, sockets::Endpoint::from(peer)) > 0) finding.offer.remote = peer;
    finding.in_host.reset();
  }
  unexamined_.pop_front();
  handlers_.broker(std::move(message));
}

void RemoteLocal::check(const to_broker::Began& message) {
  if (message.session <= std::exchange(newest_session_, message.session))
    base::fail("a session's id is used again");
  if (sessions_.size() == Local::kMostSessionsInVm) base::fail("it has too many sessions");
  sessions_.insert(message.session);
  handlers_.broker(message);
  handlers_.broker(to_broker::InGroup{message.session, no_limit_});
}

void RemoteLocal::check(const to_broker::Said& message) const {
  std::visit([](const auto& request) { check_request(request); }, message.message);
  handlers_.broker(message);
}

void RemoteLocal::check(const to_broker::AskedRecall& message) const {
  std::visit([](const auto& request) { check_request(request); }, message.message);
  handlers_.broker(message);
}

void RemoteLocal::check(const to_broker::Ended& message) {
  if (sessions_.erase(message.session) > 0) handlers_.broker(message);
}

void RemoteLocal::check(const to_broker::Unanswered& message) const {
  if (message.cookies.size() > channel::kSlots) base::fail("a channel has too many sockets");
  handlers_.broker(message);
}

// The broker sends a VM no batch until the last has been answered.
void RemoteLocal::end_sessions(bool has_died) {
  for (const SessionId session : std::exchange(sessions_, {}))
    handlers_.broker(to_broker::Ended{session, has_died});
  if (!std::exchange(unexamined_, {}).empty()) handlers_.broker(to_broker::Examined{vm_, {}});
}

void RemoteLocal::give_up(const std::string& reason, End how) {
  (how == End::kUnfit ? log::warning : log::info)("vm_not_heard", {{"vm", name_}, {"reason", reason}});
  end_sessions(how == End::kClosed);
  std::exchange(handlers_.lost, [](End) {})(how);
}

}  // namespace nearwire::agent::qemu
