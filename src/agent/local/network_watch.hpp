// Tells the broker when the network of the host or of a VM has changed. A connection on rings sends no packet
// that would meet the change, so the broker passes that on. It also tells of rules for conntrack helpers.
#pragma once

#include <asio/posix/stream_descriptor.hpp>
#include <asio/steady_timer.hpp>

#include "agent/common/scheduling.hpp"
#include "agent/local/site.hpp"
#include "sockets/network_events.hpp"

namespace nearwire::agent {

// Construct it in the host's network namespace, and use it on the loop.
class NetworkWatch {
 public:
  using Sites = std::map<VmId, std::unique_ptr<Site>>;

  NetworkWatch(asio::io_context& loop, const Sites& sites, const to_broker::Line& broker);

  void add(const Site& site);
  void remove(VmId vm);
  // From now on its mailbox also has the changes of that namespace, earlier ones included.
  void add_peer(Session& session, uint64_t netns_cookie) const;
  // It does so by itself, but rests while events keep coming.
  void hear_events();
  // Changes from before the watch began are not told.
  void set_watching(bool is_wanted);
  [[nodiscard]] const std::shared_ptr<const base::Descriptor>& hosts_netns() const { return hosts_netns_; }

 private:
  struct Comparison;

  void poll(const sockets::NetworkEvents& events, int operation, VmId vm);
  void follow(const Site& site);
  void stop_comparing(VmId vm);
  // The namespaces that have changed.
  std::set<VmId> take_events();
  void look_soon();
  void look();
  void listen();
  void tell_of(to_broker::HostsNetworkChanged change);
  void tell_of(to_broker::NetworkChanged change);
  template <typename Changed, typename Found>
  void compare(const std::shared_ptr<Comparison>& comparison, bool has_legacy, Changed if_changed,
               Found if_helped);

  const Sites& sites_;
  const to_broker::Line& broker_;
  asio::steady_timer timer_;
  std::array<uint64_t, 4> looked_at_{};  // the time-stamp counter at the last looks, the latest first
  sockets::NetworkEvents hosts_events_;
  std::map<VmId, std::unique_ptr<sockets::NetworkEvents>> vms_events_;  // null where that has failed
  asio::posix::stream_descriptor ear_;                                  // an epoll set of them all
  asio::steady_timer rest_timer_;
  Clock::duration rest_{};
  bool has_heard_ = false;                              // since the last look
  std::map<uint64_t, Clock::time_point> changes_;       // the last of each VM, by its namespace's cookie
  std::map<VmId, std::shared_ptr<Comparison>> of_vms_;  // those with sessions
  std::shared_ptr<Comparison> of_host_;                 // null unless it is watching
  std::shared_ptr<const base::Descriptor> hosts_netns_ =
      std::make_shared<base::Descriptor>(base::current_netns());
  base::JobQueue comparing_{1024};  // a VM can keep one thread waiting
};

}  // namespace nearwire::agent
