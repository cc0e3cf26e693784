// Tells guests that the kernel has no BPF socket map, which spares each quiet socket its own look for one.
#pragma once

#include "agent/common/errands.hpp"
#include "sockets/socket_maps.hpp"

namespace nearwire::agent {

class MapWatch {
 public:
  explicit MapWatch(asio::io_context& loop) : looks_(loop) {}

  // If there is none, `tell` gets the time-stamp counter from before the look.
  void look(std::function<void(uint64_t)> tell) {
    if (search_.use_count() > 1) return;
    looks_.add([search = search_] { return search->finds_none(); },
               [tell = std::move(tell), began = __builtin_ia32_rdtsc()](std::future<bool> has_none) {
                 if (has_none.get()) tell(began);
               });
  }

 private:
  Errands looks_;
  std::shared_ptr<sockets::SocketMapSearch> search_ = std::make_shared<sockets::SocketMapSearch>();
};

}  // namespace nearwire::agent
