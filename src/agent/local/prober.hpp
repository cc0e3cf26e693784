// Carries out to_local::Probe: it has each socket send window probes until one is answered, and tells the
// broker of those that stay silent.
#pragma once

#include "agent/local/session.hpp"
#include "agent/messages/messages.hpp"

namespace nearwire::agent {

class Prober {
 public:
  Prober(asio::io_context& loop, const to_broker::Line& broker) : loop_(loop), broker_(broker) {}

  void probe(const Session& session, to_local::Probe message);

 private:
  static constexpr size_t kMostThreads = 1024;  // a VM can keep one stuck

  struct Task;

  void start(std::shared_ptr<Task> task);
  void run(std::shared_ptr<Task> task);

  asio::io_context& loop_;
  const to_broker::Line& broker_;
  base::JobQueue sweep_{kMostThreads};
};

}  // namespace nearwire::agent
