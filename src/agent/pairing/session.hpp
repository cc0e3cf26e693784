#pragma once

#include <asio/posix/stream_descriptor.hpp>
#include <deque>
#include <memory>
#include <span>

#include "agent/pairing/mailbox.hpp"
#include "agent/vms/process.hpp"
#include "agent/vms/vm.hpp"
#include "protocol/wire/messages.hpp"

namespace nearwire::agent {

// The agent's conversation with one process, from Hello on.
class Session : public std::enable_shared_from_this<Session> {
 public:
  static constexpr int kDescriptors = 5;

  // Told what the guest says, in its VM's turns. `end` must call `close`.
  class Handler {
   public:
    virtual ~Handler() = default;
    virtual void offer(Session& session, const wire::Offer& offer) = 0;
    virtual void mapped(Session& session, const wire::Mapped& mapped) = 0;
    virtual void grow(Session& session, const wire::Grow& grow) = 0;
    virtual void unread(Session& session, const wire::Unread& unread) = 0;
    virtual void end(Session& session) = 0;
  };

  // What came with a Hello.
  struct Greeting {
    base::Descriptor socket;
    Process process;
    base::Descriptor mailbox_file;
    MappedFile<wire::Mailbox> mailbox;
    base::Descriptor bell;
  };

  // Kept open until the messages that carry them have left.
  using Enclosures = std::vector<std::shared_ptr<const base::Descriptor>>;

  Session(asio::io_context& loop, Vm& vm, Handler& handler, Greeting greeting);

  void start() { await_request(); }
  // Tells the guest that the session is over, and lets go of its memory. Only `is_open` may follow.
  void close();
  [[nodiscard]] bool is_open() const { return mailbox_ != nullptr; }
  // Whether the process has died or become another program, even if that news still waits its turn.
  [[nodiscard]] bool has_ended();

  template <typename Message>
  void send(const Message& message, const Enclosures& enclosures = {}) {
    enqueue(std::as_bytes(std::span(&message, 1)), enclosures);
  }
  void announce_seal();

  [[nodiscard]] Vm& vm() const { return vm_; }
  [[nodiscard]] const Process& process() const { return process_; }
  [[nodiscard]] wire::Mailbox& mailbox() const { return *mailbox_; }
  [[nodiscard]] std::vector<wire::SocketRecord> socket_records(uint32_t count) const {
    return read_socket_records(mailbox_file_.get(), count);
  }

  // Whether a recent inspection found no io_uring in the process. Young processes change the most, so the
  // finding lasts as long as the session has.
  [[nodiscard]] bool passed_inspection() const { return Clock::now() < inspection_expiry_; }
  [[nodiscard]] bool was_ever_inspected() const { return inspection_expiry_ != Clock::time_point{}; }
  void pass_inspection();

 private:
  struct Letter {
    std::array<std::byte, sizeof(wire::Attach)> bytes;
    size_t size;
    Enclosures enclosures;
  };

  void await_request();
  void take_turn();
  void handle_request();
  void enqueue(std::span<const std::byte> message, const Enclosures& enclosures);
  void flush();

  Vm& vm_;
  Handler& handler_;
  asio::posix::stream_descriptor socket_;
  Process process_;
  base::Descriptor mailbox_file_;
  MappedFile<wire::Mailbox> mailbox_;
  base::Descriptor bell_;
  Claim descriptors_;
  std::deque<Letter> outbox_;
  Claim letters_;  // a waiting answer costs as much as the offer did
  uint32_t requests_ = 0;
  Clock::time_point began_ = Clock::now();
  Clock::time_point inspection_expiry_;
};

}  // namespace nearwire::agent
