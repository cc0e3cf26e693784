// The connections that this host's dead VMs had, for the agents of partners that cannot tell whose address
// they talk to: see strangers.hpp. A connection is known by the numbers at which its two streams began, which
// hold through any translation of addresses, and by its ends, which hold when a socket is rebuilt.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "agent/fleet/record.hpp"

namespace nearwire::fleet {

// Any thread may call, and only `await_expected` waits.
class DeadConnections {
 public:
  // Of the stream that a socket sent, and of the one that it received.
  using Beginnings = std::pair<uint32_t, uint32_t>;

  // Whether a VM's kernel is: see delivery.hpp.
  using Delivering = std::shared_ptr<std::atomic<bool>>;

  // Stands for the connection in the same table.
  static Beginnings hash_of_ends(const sockets::Flow& flow);

  // Each call of the first is followed by one of the second, once the VM's sockets have been listed.
  void expect();
  void add(const std::vector<Beginnings>& sockets, bool are_all, Time now, const Delivering& delivering = {});
  void await_expected(Time limit);
  // The reply to whether one of them was the other end of `partner`. Nothing if it is too early to say no.
  std::optional<SocketQuery> had(SocketQuery partner, Time now);

 private:
  std::mutex mutex_;
  std::condition_variable added_;
  int expected_ = 0;
  Time last_whole_ = kNever;  // listing
  Time last_partial_ = kNever;
  std::multimap<Beginnings, Delivering> known_;
  std::deque<decltype(known_)::iterator> by_age_;
};

}  // namespace nearwire::fleet
