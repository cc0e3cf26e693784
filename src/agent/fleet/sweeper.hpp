#pragma once

#include <fcntl.h>

#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>
#include <atomic>
#include <map>

#include "agent/fleet/sweep.hpp"
#include "agent/fleet/transport.hpp"
#include "base/files.hpp"
#include "sockets/conntrack.hpp"

namespace nearwire::fleet {

// Schedules sweeps of the resident VMs, merging those that fall due together. Challenges can be
// many, and are sent only while no sweep is due. Use it on its loop's thread.
class Sweeper {
 public:
  using Rule = std::function<Ruling(const std::string& vm, const Key& peer)>;

  Sweeper(asio::io_context& loop, Rule rule) : timer_(loop), rule_(std::move(rule)) {}

  // Sweeps the VM at once, as it may have missed rulings on its way here or while no agent ran.
  void add(const std::string& name, uint64_t tenant, std::shared_ptr<Territory> territory);
  void remove(const std::string& name) { vms_.erase(name); }

  void suspect(const std::set<Key>& peers);
  void suspect_all();

  // These two are for any thread.
  [[nodiscard]] uint64_t sockets_reset() const { return reset_; }
  [[nodiscard]] uint64_t sockets_challenged() const { return challenged_; }

 private:
  struct Vm {
    uint64_t tenant;
    std::shared_ptr<Territory> territory;
    std::set<sockets::Flow> doubtful{};  // yet to be challenged
  };
  struct Job {
    bool everything = false;
    std::set<Address> peers;
    size_t attempt = SIZE_MAX;
  };

  Job& job(const std::string& vm, size_t attempt, Time delay = {});
  void look_twice(const std::string& vm, const Address& peer, Time delay = {});
  void run_due();
  void run(const std::string& name, const Job& job);
  void send_challenges();
  void arm();
  const Redirections& host_redirections();

  asio::steady_timer timer_;
  Rule rule_;
  std::map<std::string, Vm> vms_;
  std::map<std::pair<Time, std::string>, Job> jobs_;  // by when they are due, and the VM
  base::Descriptor host_netns_ = base::open_file("/proc/thread-self/ns/net", O_RDONLY);
  sockets::Conntrack host_conntrack_{host_netns_.get()};
  Redirections redirections_;
  Time redirections_read_ = kNever;
  Time started_ = steady_now();
  Time suspected_ = kNever;
  std::atomic<uint64_t> reset_ = 0;
  std::atomic<uint64_t> challenged_ = 0;
};

}  // namespace nearwire::fleet
