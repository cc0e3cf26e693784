#pragma once

#include <deque>
#include <future>
#include <memory>
#include <set>
#include <span>

#include "agent/local/hearing.hpp"
#include "agent/local/pager.hpp"
#include "agent/local/requests.hpp"
#include "agent/local/site.hpp"
#include "agent/processes/residents.hpp"
#include "protocol/wire/messages.hpp"

namespace nearwire::agent {

// The agent's conversation with one process, from Hello on.
//
// A process whose channels the agent has adopted has a session before it calls, since it may be stopped or
// busy for any length of time. Such a session is "absent": it can be paged, its messages wait, and it ends if
// the process does.
class Session : public std::enable_shared_from_this<Session>, Hearing::Listener {
 public:
  static constexpr int kDescriptors = 4;

  // Told what the guest says, in its VM's turns.
  class Handler {
   public:
    virtual ~Handler() = default;
    virtual void said(Session& session, const Request& request) = 0;
    virtual void ended(Session& session) = 0;
  };

  // What came with a Hello, or what a survey found in its place.
  struct Greeting {
    base::Descriptor socket;  // none for an absent session
    std::shared_ptr<const Process> process;
    base::Descriptor mailbox_file;
    std::shared_ptr<Pager> pager;
    bool keeps_channels = false;
  };

  Session(Hearing& hearing, SessionId id, Site& site, Handler& handler, Greeting greeting);

  void start();
  // Whether the greeting is from this absent session's guest, and it still has its channels.
  [[nodiscard]] bool is_continued_by(const Greeting& greeting) const;
  // Takes the greeting's socket, and its bell too, since the survey may have failed to borrow that.
  void resume(Greeting greeting);
  // False if it had stopped already.
  bool stop_hearing() { return std::exchange(is_heard_, false); }
  // Tells the guest that the session is over, and lets go of its memory. It must not be heard any more.
  void close();
  // Whether the process has died or become another program, even if that news still waits its turn.
  [[nodiscard]] bool has_ended();

  template <typename Message>
  void send(const Message& message, const Enclosures& enclosures = {}) {
    enqueue(std::as_bytes(std::span(&message, 1)), enclosures);
  }

  [[nodiscard]] SessionId id() const { return id_; }
  [[nodiscard]] Site& site() const { return site_; }
  [[nodiscard]] const Process& process() const { return *process_; }
  [[nodiscard]] const std::shared_ptr<const Process>& shared_process() const { return process_; }
  [[nodiscard]] const std::shared_ptr<Pager>& pager() const { return pager_; }
  [[nodiscard]] wire::Mailbox& mailbox() const { return pager_->mailbox(); }
  [[nodiscard]] std::vector<wire::SocketRecord> socket_records(uint32_t count) const {
    return read_socket_records(mailbox_file_.get(), count);
  }

  uint64_t name = 0;                    // of its process, once that has asked to meet another
  std::vector<wire::Meet> wishes;       // that wait for the name
  bool is_group_named = false;          // to the broker
  std::shared_future<Residents> heirs;  // one search serves all its channels (recalls.hpp)

  // These are NetworkWatch's. An earlier agent may have given the process a channel with any VM.
  Clock::time_point network_changed = Clock::now();  // as its mailbox has it
  std::set<uint64_t> peers;                          // the cookies of their namespaces
  bool has_unknown_peers = false;

 private:
  struct Letter {
    std::array<std::byte, sizeof(to_local::Tell::message)> bytes;
    size_t size;
    Enclosures enclosures;
  };

  void hear(uint32_t events) override;
  void take_turn();
  void handle_request();
  void enqueue(std::span<const std::byte> message, const Enclosures& enclosures);
  void flush();

  Hearing& hearing_;
  SessionId id_;
  Site& site_;
  Handler& handler_;
  bool is_absent_;
  bool is_heard_ = true;
  bool has_turn_ = false;
  bool wants_room_ = false;
  base::Descriptor socket_;  // while it is absent, the process's pidfd
  std::shared_ptr<const Process> process_;
  base::Descriptor mailbox_file_;
  std::shared_ptr<Pager> pager_;
  Claim descriptors_;
  std::deque<Letter> outbox_;
  Claim letters_;  // a waiting answer costs as much as the offer did
  bool is_hung_up_ = false;
};

}  // namespace nearwire::agent
