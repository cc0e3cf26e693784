#pragma once

#include <gtest/gtest.h>
#include <linux/futex.h>
#include <sys/syscall.h>

#include <future>

#include "runs.hpp"

namespace nearwire::test {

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

  // The server writes to the client.
  void leave_unread(std::string_view bytes = "unread") const {
    write_to_ring(server_seat(), connection.server, bytes);
  }
  // Waits for that.
  [[nodiscard]] bool has_been_recalled() const {
    return read_from_kernel(connection.client, 6) == "unread" &&
           eventually([&] { return !resets_on_close(connection.server); });
  }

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
