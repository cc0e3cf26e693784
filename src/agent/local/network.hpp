// The tables of sockets and of translations in one network namespace. Any thread may use them. If there was
// no descriptor for them at first, each call tries again, and throws if that fails.
#pragma once

#include <mutex>

#include "agent/common/netns.hpp"
#include "agent/local/restored.hpp"
#include "agent/local/tcp_table.hpp"
#include "base/log.hpp"
#include "base/netns.hpp"
#include "sockets/conntrack.hpp"

namespace nearwire::agent {

class Network {
 public:
  explicit Network(std::shared_ptr<const Netns> netns) : netns_(std::move(netns)) {
    try {
      with_sockets([](const auto&) {});
      with_firewall([](const auto&) {});
    } catch (const std::system_error& error) {
      log::warning("network_not_opened", {{"netns", netns_->path}, {"error", error.what()}});
    }
  }

  [[nodiscard]] const Netns& netns() const { return *netns_; }
  RestoredSockets& restored() { return restored_; }

  // Each passes the table to `use`, which should make one lookup.
  template <typename Use>
  std::invoke_result_t<Use, TcpTable&> with_sockets(Use use) {
    const std::lock_guard lock(mutex_);
    if (!tcp_) base::in_netns(netns_->descriptor.get(), [this] { tcp_.emplace(netns_->cookie); });
    return use(*tcp_);
  }

  template <typename Use>
  std::invoke_result_t<Use, sockets::Conntrack&> with_firewall(Use use) {
    const std::lock_guard lock(mutex_);
    if (!conntrack_) conntrack_.emplace(netns_->descriptor.get());
    return use(*conntrack_);
  }

  template <typename Name>
  std::optional<TcpTable::Socket> find_socket(const Name& name) {
    return with_sockets([&](TcpTable& table) { return table.find(name); });
  }

  std::optional<sockets::Conntrack::Entry> find_translation(const sockets::Flow& flow) {
    return with_firewall([&](sockets::Conntrack& table) { return table.find(flow); });
  }

 private:
  std::shared_ptr<const Netns> netns_;
  RestoredSockets restored_{netns_->cookie};
  std::mutex mutex_;
  std::optional<TcpTable> tcp_;
  std::optional<sockets::Conntrack> conntrack_;
};

}  // namespace nearwire::agent
