// A VM's network namespace, as sweeps see it and act on it.
//
// `list` and `carry_out` take as long as the VM has sockets, so they belong in a step of that VM's own.
#pragma once

#include <map>

#include "agent/fleet/check/census.hpp"
#include "agent/fleet/check/dead_connections.hpp"
#include "agent/fleet/check/socket_table.hpp"
#include "sockets/echo.hpp"

namespace nearwire::fleet {

class Territory {
 public:
  explicit Territory(std::shared_ptr<Translator> vm);

  // `by_host` are the translations that the VM's host makes.
  SocketListing list(const SweepPlanner::SweepScope& scope, const sockets::Redirections& by_host);
  // Returns how many sockets were reset.
  size_t carry_out(const SweepOrders& orders);
  // Resets the connections that a crashed VM's programs still hold, on which its kernel would go on
  // answering. Returns one word of that for each peer, which is true if it has nothing left to deliver.
  // `had` gets all of the VM's connections, whether held or closed, and `show` sees them before any is reset.
  std::vector<SocketQuery> silence(const Sparing& spare = {},
                                   std::vector<DeadConnections::Beginnings>* had = nullptr,
                                   const std::function<void(const std::vector<ListedSocket>&)>& show = {});
  // False if some may end beyond its sockets, or have gone with a reset that its peer never got.
  [[nodiscard]] bool shows_every_connection() const;
  // After `silence`, whether its kernel has bytes to deliver, and whether it can.
  bool has_bytes_left();
  // Or a FIN.
  bool has_closed_sockets();
  [[nodiscard]] bool has_carrier() const;
  // Each of these leaves out what it cannot tell now.
  std::vector<SocketQuery> queries_about(const SweepOrders& orders, Time now);
  std::vector<SocketQuery> replies_to(std::vector<SocketQuery> queries);
  // Closes what only sweeps need.
  void rest() {
    pingers_.clear();
    sent_.reset();
  }
  [[nodiscard]] int netns() const { return vm_->netns(); }
  [[nodiscard]] const std::shared_ptr<Translator>& translator() const { return vm_; }
  [[nodiscard]] const SocketTable& table() const { return table_; }

 private:
  using Packets = std::map<std::string, uint64_t>;  // by link

  struct Links {
    bool is_unplugged = true;
    bool is_gateway = false;
    std::vector<std::string> addresses{};
    Time seen = kNever;
    Packets sent{};                    // by the last reply
    std::set<sockets::Flow> missed{};  // since the look
    Time last_new_miss = kForever;
  };

  static bool shows_carrier(const Packets& before, const Packets& after);
  Links& look_at_links();
  [[nodiscard]] bool were_questions_stopped() const;
  void set_crash_mark();
  void send_packets(const SweepOrders& orders);

  const std::shared_ptr<Translator> vm_;
  SocketTable table_;
  std::map<int, sockets::EchoSocket> pingers_;  // by address family
  Time pings_read_ = kNever;
  std::optional<std::map<std::string, uint64_t>> sent_;  // by its links, before the last questions
  std::string ping_payload_;  // random, so that the answers to the VM's own pings are not mistaken for these
  bool is_marked_ = false;
  Links links_;
};

}  // namespace nearwire::fleet
