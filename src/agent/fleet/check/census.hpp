// Finds out which addresses one VM has connections to, whatever programs hold them.
//
// Listing a namespace's sockets walks the whole machine's table of connections. But the kernel counts each
// connection that a namespace opens, so a list stays good until those counts move, and they are quick to
// read. A VM that keeps opening connections has its handshakes overheard instead, while that is cheaper. The
// counts then show whether any is missing, such as a `connect` that has had no answer, or a restored socket.
#pragma once

#include <memory>
#include <mutex>
#include <set>
#include <unordered_set>

#include "agent/fleet/check/counters.hpp"
#include "agent/fleet/check/socket_table.hpp"
#include "base/descriptor.hpp"
#include "sockets/handshakes.hpp"
#include "sockets/services.hpp"

namespace nearwire::fleet {

// A network namespace, and the addresses that it translates. Any thread may call.
class Translator {
 public:
  using Table = std::shared_ptr<const sockets::Redirections>;

  // Keeps a copy of the descriptor.
  explicit Translator(int netns);

  [[nodiscard]] int netns() const { return netns_.get(); }
  // From a reading that began after `time`, which all who ask for it share. For kNever the last one will do,
  // even while the next is under way.
  Table read_after(Time time);
  // The same, but it may have only these flows.
  Table look_up(const std::vector<sockets::Flow>& flows, Time time);

 private:
  const base::Descriptor netns_;
  std::mutex reading_;  // over `services_`
  sockets::Services services_;
  std::mutex mutex_;  // over the rest
  Table table_;
  Time began_ = kNever;
};

// The flow as its peer has it.
sockets::Flow beyond(const sockets::Redirections& by_vm, const sockets::Redirections& by_host,
                     const sockets::Flow& flow);

// One thread at a time may call.
class Census {
 public:
  struct Result {
    std::set<Address> peers{};   // behind any translation
    bool is_whole = false;       // or else they add to the last result's
    bool is_translated = false;  // some, by the host
  };

  explicit Census(std::shared_ptr<Translator> vm);

  // Whether the VM may have a connection that the last census missed. Neither call waits for a lock.
  bool is_out_of_date();
  void rest();
  // `asked` is a time after the last call of `is_out_of_date`.
  Result take(Translator& host, Time asked);

 private:
  void overhear();
  [[nodiscard]] bool has_overheard_all() const;
  std::vector<sockets::Flow> list(Time asked);

  const std::shared_ptr<Translator> vm_;
  const TrafficCounters counters_;
  SocketTable table_;
  TrafficCounters::Connections counts_;     // as last read
  TrafficCounters::Connections counted_;    // before the last census
  TrafficCounters::Connections explained_;  // by the last listing, and the handshakes since
  int64_t segments_ = 0;
  bool is_listening_cheaper_ = false;
  Time opened_ = kNever;  // when the counts last showed a new connection
  Time listed_ = kNever;
  std::chrono::nanoseconds listing_took_{};
  std::optional<sockets::Handshakes> handshakes_;
  std::optional<WindowProbes> probes_;  // while there are `handshakes_`
  std::unordered_set<uint64_t> known_;  // hashes of the flows that were listed or have been overheard since
  size_t most_known_ = 0;
  std::vector<sockets::Flow> fresh_;  // overheard since the last census
  std::set<Address> peers_;           // of the last listing, and since
};

}  // namespace nearwire::fleet
