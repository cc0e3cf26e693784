#pragma once

#include <asio/posix/stream_descriptor.hpp>
#include <deque>
#include <memory>
#include <span>

#include "agent/pairing/pager.hpp"
#include "agent/vms/memory_group.hpp"
#include "agent/vms/process.hpp"
#include "agent/vms/vm.hpp"
#include "protocol/wire/messages.hpp"

namespace nearwire::agent {

// The agent's conversation with one process, from Hello on.
//
// A process whose channels the agent has adopted has a session before it calls, since it may be stopped or
// busy for any length of time. Such a session is "absent": it can be paged, its messages wait, and it ends if
// the process does.
class Session : public std::enable_shared_from_this<Session> {
 public:
  static constexpr int kDescriptors = 4;

  // Told what the guest says, in its VM's turns. `end` must call `close`.
  class Handler {
   public:
    virtual ~Handler() = default;
    virtual void offer(Session& session, const wire::Offer& offer) = 0;
    virtual void mapped(Session& session, const wire::Mapped& mapped) = 0;
    virtual void grow(Session& session, const wire::Grow& grow) = 0;
    virtual void unread(Session& session, const wire::Unread& unread) = 0;
    virtual void widen(Session& session, const wire::Widen& widen) = 0;
    virtual void probe(Session& session, const wire::Probe& probe) = 0;
    virtual void end(Session& session) = 0;
  };

  // What came with a Hello, or what a survey found in its place.
  struct Greeting {
    base::Descriptor socket;  // none for an absent session
    std::shared_ptr<const Process> process;
    base::Descriptor mailbox_file;
    std::shared_ptr<Pager> pager;
    bool keeps_channels = false;
  };

  // Kept open until the messages that carry them have left.
  using Enclosures = std::vector<std::shared_ptr<const base::Descriptor>>;

  Session(asio::io_context& loop, Vm& vm, Handler& handler, Greeting greeting);

  void start();
  // Whether the greeting is from this absent session's guest, and it still has its channels.
  [[nodiscard]] bool is_continued_by(const Greeting& greeting) const;
  // Takes the greeting's socket, and its bell too, since the survey may have failed to borrow that.
  void resume(Greeting greeting);
  // Tells the guest that the session is over, and lets go of its memory. Only `is_open` may follow.
  void close();
  [[nodiscard]] bool is_open() const { return pager_ != nullptr; }
  // Whether the process has died or become another program, even if that news still waits its turn.
  [[nodiscard]] bool has_ended();

  template <typename Message>
  void send(const Message& message, const Enclosures& enclosures = {}) {
    enqueue(std::as_bytes(std::span(&message, 1)), enclosures);
  }

  [[nodiscard]] Vm& vm() const { return vm_; }
  [[nodiscard]] const Process& process() const { return *process_; }
  [[nodiscard]] const std::shared_ptr<const Process>& shared_process() const { return process_; }
  [[nodiscard]] const std::shared_ptr<Pager>& pager() const { return pager_; }
  [[nodiscard]] wire::Mailbox& mailbox() const { return pager_->mailbox(); }
  [[nodiscard]] std::vector<wire::SocketRecord> socket_records(uint32_t count) const {
    return read_socket_records(mailbox_file_.get(), count);
  }
  // The one that the process was in when this was first called.
  MemoryGroup& memory_group();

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
  bool is_absent_;
  asio::posix::stream_descriptor socket_;  // while it is absent, the process's pidfd
  std::shared_ptr<const Process> process_;
  base::Descriptor mailbox_file_;
  std::shared_ptr<Pager> pager_;
  std::shared_ptr<MemoryGroup> memory_group_;
  Claim descriptors_;
  std::deque<Letter> outbox_;
  Claim letters_;  // a waiting answer costs as much as the offer did
  uint32_t requests_ = 0;
};

}  // namespace nearwire::agent
