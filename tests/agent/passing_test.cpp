#include "base/passing.hpp"

#include <gtest/gtest.h>

#include <array>
#include <thread>

namespace nearwire::test {
namespace {

// With two cores, a bare recvmsg fails this within a few hundred rounds.
TEST(Passing, TheEndNeverOvertakesTheLastMessage) {
  for (int round = 0; round < 3000; ++round) {
    std::array<int, 2> ends{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_SEQPACKET, 0, ends.data()), 0);
    const base::Descriptor own(ends[0]);
    const std::jthread sender(
        [&] { base::send_message(base::Descriptor(ends[1]).get(), std::array<std::byte, 1>{}); });
    std::array<std::byte, 1> message{};
    std::vector<base::Descriptor> none;
    ssize_t size = 0;
    for (int look = 1; (size = base::receive_untrusted(own.get(), message, none, 0)) < 0; ++look) {
      ASSERT_EQ(errno, EAGAIN);
      if (look % 1000 == 0) std::this_thread::sleep_for(std::chrono::microseconds(50));
    }
    ASSERT_EQ(size, 1) << "in round " << round;
  }
}

}  // namespace
}  // namespace nearwire::test
