#pragma once

#include <asio/posix/stream_descriptor.hpp>
#include <filesystem>
#include <map>

#include "agent/broker/registry.hpp"

namespace nearwire::agent {

// Registers each namespace that `ip netns add` mounts in a folder as a VM, with the addresses of its links,
// and follows both by the kernel's events. A namespace or name that is registered by command is left alone.
class Discovery {
 public:
  using TenantFor = std::function<std::optional<std::string>(const std::string& name, uint64_t netns_cookie)>;

  // `crashed` is for the caller to store, and has the cookies of the namespaces whose VMs were removed.
  // `tenant_for` gives nothing for a namespace that is to be left alone although it has no VM.
  Discovery(asio::io_context& loop, Registry& registry, std::filesystem::path folder,
            std::set<uint64_t>& crashed, TenantFor tenant_for);

  // Call it before a VM is removed by command. No later worker discovers its namespace while another VM has
  // its addresses.
  void note_removal(const std::string& name);
  // Call it before a VM is removed as crashed. If it was discovered, it is registered again once it makes
  // a connection while no other VM has its addresses.
  void expect_next_run(const std::string& name);
  // After the last container in a namespace has ended, which may have taken a discovered VM's place.
  void find_again(uint64_t netns_cookie);

 private:
  struct Followed {
    uint64_t netns_cookie;
    asio::posix::stream_descriptor address_events;
    std::shared_ptr<asio::steady_timer> next_look{};  // for its next run, or its arrival
  };

  void await_mounts();
  void reconcile();
  void follow(const std::string& name);
  void await_connection(const std::string& name, std::optional<int64_t> made);
  // Takes out the addresses that belong to a VM which may be on its way here. False if there were none.
  bool leave_out_awaited(control::VmSpec& spec, int netns) const;
  void register_addresses(const std::string& name);
  void update_addresses(const std::string& name);
  [[nodiscard]] const Vm* discovered(const std::string& name) const;

  Registry& registry_;
  std::filesystem::path folder_;
  std::set<uint64_t>& crashed_;
  TenantFor tenant_for_;
  asio::posix::stream_descriptor mounts_;
  std::map<std::string, Followed> followed_;
};

}  // namespace nearwire::agent
