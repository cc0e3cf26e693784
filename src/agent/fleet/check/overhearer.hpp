// Notes who is sending to this host and to its VMs, while some other host is in doubt.
//
// The traffic that fills a queue keeps the probes waiting, so it is the only sign of life that there is. TCP
// sockets remember when they last heard their peers, but much traffic reaches none: it is UDP, or the host's
// own, or for a connection that has closed or a VM that has left. So a thread taps each VM's interfaces, and
// the host's interface that has its fleet address. It takes no socket's lock, and so no VM can hold it up.
//
// A host with no connection at stake is only a witness. It taps just the VMs whose counters show packets that
// no connection has taken.
#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <thread>

#include "agent/fleet/record.hpp"
#include "base/descriptor.hpp"

namespace nearwire::fleet {

// Any thread may call, and no call waits.
class Overhearer {
 public:
  // Packets from `senders` have arrived since `time`, at the VM of that name, or at the host if it is empty.
  // It is called on the Overhearer's thread.
  using Heard = std::function<void(const std::string& vm, const std::set<Address>& senders, Time time)>;

  // Construct it in the host's network namespace.
  Overhearer(const Address& host, Heard heard);

  // Keeps a copy of the descriptor.
  void add(const std::string& vm, int netns);
  void remove(const std::string& vm);
  void listen_until(Time time, bool to_every_vm);

 private:
  // For each VM, its network namespace. The host is among them, with neither a name nor a descriptor.
  using Places = std::map<std::string, std::shared_ptr<const base::Descriptor>>;
  struct OpenTap;

  void run(const std::stop_token& stop);
  void consider(const std::string& vm, OpenTap& place, bool is_wanted) const;

  const Address host_;
  const Heard heard_;

  std::mutex mutex_;  // over the next three
  Places places_{{"", nullptr}};
  Time until_ = kNever;
  Time to_every_vm_until_ = kNever;
  std::condition_variable_any wanted_;
  std::jthread thread_;
};

}  // namespace nearwire::fleet
