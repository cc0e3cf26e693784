#pragma once

#include <deque>

#include "agent/serial/lines.hpp"
#include "agent/serial/messages.hpp"

namespace nearwire::agent::qemu {

// Stands for the local part inside one VM, for one stay on this host. It carries the broker's messages over
// the VM's serial port, and lets through only what the VM says about itself.
class RemoteLocal {
 public:
  using News = std::variant<serial::SliceFree, serial::Drained, serial::Counted, serial::Booted,
                            serial::Firewall, serial::Consult, serial::Relay>;
  enum class End {
    kClosed,    // by QEMU, as it ends
    kReplaced,  // the VM has started another agent
    kUnfit,     // its agent talks nonsense, or is of another release
  };
  using Listing = std::vector<serial::Listed::Row>;
  struct Handlers {
    to_broker::Line broker;
    std::function<void(const News&)> news;
    // The last call, which may destroy this.
    std::function<void(End)> lost;
  };

  static constexpr uint32_t kMostNumbers = (1 << 24) - 1;

  // `number` differs from that of every other stay, and is not 0.
  RemoteLocal(Rota& rota, uint32_t number, VmId vm, std::string name, base::Descriptor port,
              Handlers handlers);

  // The `number` of the stay that a session comes from, or 0 for the host's own kernel.
  static uint32_t origin_of(uint64_t id) { return id >> kOwnBits; }

  // It leaves out those that mean nothing in such a VM.
  void hear(to_local::Message message);
  void assign(const serial::Assign& message, const channel::Channel& memory);
  void tell(serial::ToVm message);
  // Calls `then` once the VM has acted on all that it has been told, or this has gone, or after a second.
  void await_vm(std::function<void()> then);
  // On the same terms, but it waits longer. `then` gets nothing unless the VM has listed all its connections.
  void list(std::function<void(std::optional<Listing>)> then);
  // Before it is destroyed.
  void end_sessions(bool has_died);
  [[nodiscard]] bool is_greeted() const { return is_greeted_; }

 private:
  static constexpr int kOwnBits = 40;  // of an id, that the VM chooses

  struct Question {
    asio::steady_timer limit;  // whose handler takes the answer
    std::shared_ptr<std::optional<Listing>> answer;
    Listing so_far{};
  };

  Ticket ask(Clock::duration limit, std::function<void(std::optional<Listing>)> then);
  serial::Slots lend(KeptSlots kept, const std::vector<SlotEnd>& ends);
  void send(to_local::Examine& message);
  void send(to_local::Recall& message);
  void send(to_local::Wake& message);
  void send(to_local::Probe& message);
  void send(to_local::Widen& message);
  void send(to_local::BeginSeal& message);
  void send(to_local::EndSeal& message);

  // These throw at what no honest agent says. They drop an answer to no question, since an earlier host may
  // have asked it.
  void receive(std::string_view line);
  void check(const serial::Hello& message);
  void check(const serial::Released& message) { lent_.erase(message.ticket); }
  void check(const serial::Synced& message) { questions_->erase(message.ticket); }
  void check(const serial::Listed& message);
  void check(const serial::Counted& message) const;
  void check(to_broker::Examined& message);
  void check(const to_broker::Began& message);
  void check(const to_broker::Said& message) const;
  void check(const to_broker::AskedRecall& message) const;
  void check(const to_broker::Ended& message);
  void check(const to_broker::NetworkChanged& message) const { handlers_.broker(message); }
  void check(const to_broker::Unanswered& message) const;
  template <typename Id>
  [[nodiscard]] Id own(Id chosen) const;
  void give_up(const std::string& reason, End how);

  asio::io_context& loop_;
  uint32_t number_;
  VmId vm_;
  std::string name_;
  Handlers handlers_;
  std::shared_ptr<serial::Lines> port_;
  serial::Hello hello_;
  bool is_greeted_ = false;
  std::shared_ptr<MemoryGroup> no_limit_ = std::make_shared<MemoryGroup>("", "");
  std::set<SessionId> sessions_;
  SessionId newest_session_{};
  std::deque<std::vector<to_local::Examine::Item>> unexamined_;
  std::map<const channel::Channel*, uint64_t> channels_;  // their ids, until EndSeal
  std::map<Ticket, KeptSlots> lent_;
  std::shared_ptr<std::map<Ticket, Question>> questions_ = std::make_shared<std::map<Ticket, Question>>();
  Ticket tickets_ = hello_.nonce;
};

}  // namespace nearwire::agent::qemu
