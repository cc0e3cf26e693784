// Tells the broker when the network of the host or of a VM has changed. A connection on rings sends no packet
// that would meet the change, so the broker then has it probed. It also tells of rules for conntrack helpers.
#pragma once

#include <asio/steady_timer.hpp>

#include "agent/local/site.hpp"
#include "sockets/network_events.hpp"

namespace nearwire::agent {

// Construct it in the host's network namespace, and use it on the loop.
class NetworkWatch {
 public:
  using Sites = std::map<VmId, std::unique_ptr<Site>>;

  NetworkWatch(asio::io_context& loop, const Sites& sites, const to_broker::Line& broker)
      : sites_(sites), broker_(broker), timer_(loop) {}

  void add(const Site& site) { ids_[site.id] = events_.follow(site.netns->descriptor.get()); }
  void remove(VmId vm);
  // Changes from before the watch began are not told.
  void set_watching(bool is_wanted);
  [[nodiscard]] const std::shared_ptr<const base::Descriptor>& hosts_netns() const { return hosts_netns_; }

 private:
  struct Comparison;

  void stop_comparing(VmId vm);
  void look_soon();
  void look();
  void tell_of(to_broker::Message change);
  template <typename Changed, typename Found>
  void compare(const std::shared_ptr<Comparison>& comparison, bool has_news, bool has_legacy,
               Changed if_changed, Found if_helped);

  const Sites& sites_;
  const to_broker::Line& broker_;
  asio::steady_timer timer_;
  sockets::NetworkEvents events_;
  std::map<VmId, int> ids_;                             // in `events_`
  std::map<VmId, std::shared_ptr<Comparison>> of_vms_;  // those with sessions
  std::shared_ptr<Comparison> of_host_;                 // null unless it is watching
  std::shared_ptr<const base::Descriptor> hosts_netns_ =
      std::make_shared<base::Descriptor>(base::current_netns());
  base::JobQueue comparing_{1024};  // a VM can keep one thread waiting
};

}  // namespace nearwire::agent
