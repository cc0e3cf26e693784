// The kernel's part of pairing. It runs away from the loop, a batch at a time, and on several cores at once.
#pragma once

#include "agent/local/site.hpp"

namespace nearwire::agent {

class Examiner {
 public:
  // An item of to_local::Examine with its session's process, which is null if the session has ended.
  struct Case {
    to_local::Examine::Item item;
    std::shared_ptr<const Process> process;
  };

  // Construct it in the host's network namespace.
  Examiner(asio::io_context& loop, const to_broker::Line& broker);

  void examine(const Site& site, std::vector<Case> cases);
  void ask_firewalls(std::map<VmId, std::shared_ptr<Network>> networks);

 private:
  class HostFirewalls;
  struct Batch {
    VmId vm;
    std::shared_ptr<Network> network;
    std::vector<Case> cases;
  };

  static std::vector<to_broker::Examined> examine_all(const std::vector<Batch>& batches,
                                                      sockets::Conntrack& host);
  void start_job();

  asio::io_context& loop_;
  const to_broker::Line& broker_;
  size_t threads_;
  std::shared_ptr<HostFirewalls> host_;
  Errands batches_;
  Errands askings_;
  std::vector<Batch> gathered_;  // for the next job
  size_t gathered_cases_ = 0;
};

}  // namespace nearwire::agent
