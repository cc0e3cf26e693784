#pragma once

#include <gtest/gtest.h>
#include <linux/futex.h>
#include <sys/syscall.h>

#include <future>

#include "scripted_guest.hpp"

namespace nearwire::test {

inline bool resets_on_close(const base::Descriptor& socket) {
  linger value{};
  socklen_t size = sizeof value;
  return getsockopt(socket.get(), SOL_SOCKET, SO_LINGER, &value, &size) == 0 && value.l_onoff != 0 &&
         value.l_linger == 0;
}

// A connection from a guest in vm0 to one in vm1, not yet offered.
class TwoGuests : public testing::Test {
 protected:
  explicit TwoGuests(const std::string& budget = {}, int vms = 3) : host(budget, vms) {}

  [[nodiscard]] const ScriptedGuest::Seat& client_seat() const {
    return client.seats.at(connection.client.get());
  }
  [[nodiscard]] const ScriptedGuest::Seat& server_seat() const {
    return server.seats.at(connection.server.get());
  }
  [[nodiscard]] bool offers_become(size_t count) const {
    return eventually([&] { return host.agent.status().at("offers") == count; });
  }

  // As if the server had written so many bytes to the client.
  void leave_unread(uint32_t bytes) const { client_seat().incoming().tail.fetch_add(bytes); }

  // A reader asleep on the ring. The result says whether it was woken.
  static std::future<bool> sleep_on(channel::Ring& ring) {
    ring.sleeping.store(1);
    auto sleeper = std::async(std::launch::async, [&ring] {
      const timespec patience{20, 0};
      return syscall(SYS_futex, &ring.sleeping, FUTEX_WAIT, 1, &patience) == 0 || errno == EAGAIN;
    });
    sleeper.wait_for(std::chrono::milliseconds(50));
    return sleeper;
  }

  OneHost host;
  ScriptedGuest client{host, 0};
  ScriptedGuest server{host, 1};
  Connection connection = host.connect(0, 1);
};

}  // namespace nearwire::test
