// Sweeps while a program holds a socket's lock. Before Linux 6.9 that stops sock_diag for the whole machine,
// so ctest runs these on Debian's kernel too.
#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <thread>

#include "../sockets/connection.hpp"
#include "agent/fleet/check/sweep.hpp"
#include "agent/fleet/check/sweeper.hpp"
#include "base/files.hpp"
#include "base/netns.hpp"
#include "sockets/options.hpp"

namespace nearwire::fleet {
namespace {

// The kernel holds a socket's lock while a `send` waits for its page, which comes when this is destroyed.
class HeldLock {
 public:
  explicit HeldLock(int socket) {
    constexpr size_t kPage = 4096;
    void* page = mmap(nullptr, kPage, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    uffdio_api api{UFFD_API, 0, 0};
    uffdio_register range{{reinterpret_cast<uintptr_t>(page), kPage}, UFFDIO_REGISTER_MODE_MISSING, 0};
    base::check(ioctl(pager_.get(), UFFDIO_API, &api), "cannot use userfaultfd");
    base::check(ioctl(pager_.get(), UFFDIO_REGISTER, &range), "cannot withhold a page");
    sender_ = std::jthread([=] { send(socket, page, kPage, MSG_NOSIGNAL); });
    uffd_msg fault{};
    base::check(read(pager_.get(), &fault, sizeof fault), "the page was not asked for");
  }

 private:
  std::jthread sender_;
  base::Descriptor pager_{static_cast<int>(syscall(SYS_userfaultfd, O_CLOEXEC))};
};

bool fails_soon(int socket) {
  constexpr int kPatienceMs = 30'000;
  pollfd failure{socket, 0, 0};
  return poll(&failure, 1, kPatienceMs) == 1;
}

// Each VM is a fresh namespace, in which 127.0.0.2 and ::1 have died and 127.0.0.1 lives.
class HeldLocks : public testing::Test {
 protected:
  static constexpr sockets::Family kLiving{AF_INET, "127.0.0.1"};
  static constexpr std::array<sockets::Family, 3> kDead{
      {{AF_INET, "127.0.0.2"}, {AF_INET6, "127.0.0.2"}, {AF_INET6, "::1"}}};

  static void enter_vm() {
    sockets::enter_fresh_namespace();
    base::write_file("/proc/sys/net/ipv4/icmp_echo_ignore_all", "1");
    base::write_file("/proc/sys/net/ipv6/icmp/echo_ignore_all", "1");
    // The peers' sockets are in the same VM, so their answers must not use up those that resets need.
    base::write_file("/proc/sys/net/ipv4/tcp_invalid_ratelimit", "0");
  }

  void sweep(const std::string& vm) {
    sweeper_.add(vm, 0, base::current_netns().get());
    sweeper_.note_arrival(vm);
  }

 private:
  Sweeper sweeper_{[](const std::string&, const AddressKey& peer, Time) {
    if (peer.address == Address::parse(kLiving.address)) return Ruling();
    return Ruling{.presumption = Presumption::kLost, .doubted_from = kForever};
  }};
};

TEST_F(HeldLocks, DelayNoOtherVmsResets) {
  enter_vm();
  const sockets::Connection stuck(kLiving);
  const HeldLock lock(stuck.client);
  sweep("stuck");
  std::this_thread::sleep_for(100ms);

  enter_vm();
  const sockets::Connection partner(kDead[0]);
  sweep("partner");
  EXPECT_TRUE(fails_soon(partner.client));
}

TEST_F(HeldLocks, DelayNoResetOfTheVmsOtherSockets) {
  for (const sockets::Family& dead : kDead) {
    enter_vm();
    const sockets::Connection stuck(kLiving);
    const sockets::Connection bystander(kLiving);
    const sockets::Connection partner(dead);
    ASSERT_EQ(write(partner.server, "last words", 10), 10);
    const HeldLock lock(stuck.client);
    sweep("stuck");
    ASSERT_TRUE(fails_soon(partner.client)) << dead.address;
    std::array<char, 16> bytes{};
    EXPECT_EQ(read(partner.client, bytes.data(), bytes.size()), 10);
    EXPECT_EQ(sockets::get_option(partner.client, SOL_SOCKET, SO_ERROR), ECONNRESET);
    EXPECT_EQ(write(bystander.client, "x", 1), 1);
  }
}

TEST_F(HeldLocks, DelayNoErrorOfAWaitingConnect) {
  enter_vm();
  const sockets::Connection stuck(kLiving);
  const sockets::Connection queued(kDead[0]);
  // The listener's queue takes two, and then it ignores the next.
  const sockaddr_storage name = sockets::name_of(queued.listener).name(AF_INET);
  std::array<base::Descriptor, 3> callers;
  for (base::Descriptor& caller : callers) {
    caller.reset(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0));
    ASSERT_EQ(connect(caller.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name), -1);
    std::this_thread::sleep_for(20ms);
  }
  const HeldLock lock(stuck.client);
  sweep("stuck");
  EXPECT_TRUE(fails_soon(callers.back().get()));
}

TEST_F(HeldLocks, DelayTheLockedSocketsResetOnlyWhileTheyLast) {
  enter_vm();
  const sockets::Connection partner(kDead[0]);
  {
    const HeldLock lock(partner.client);
    sweep("stuck");
    std::this_thread::sleep_for(1s);
  }
  EXPECT_TRUE(fails_soon(partner.client));
}

// On the detour no socket says when it last heard its peer.
TEST(Detour, ANewSocketToALostAddressIsNotResetUnasked) {
  const Address peer = Address::parse("192.0.2.1");
  SweepPlanner planner;
  SocketListing listing{1000s, 0ms, {{{}, 1, 0, peer, std::nullopt}}, {}};
  const auto sweep = [&] {
    listing.began += 100ms;
    planner.suspect(peer, listing.began);
    const auto lost = [](const Address&, Time) {
      return Ruling{.presumption = Presumption::kLost, .doubted_from = 900s};
    };
    return planner.sweep(planner.due(listing.began), listing, lost, listing.began);
  };
  EXPECT_TRUE(sweep().resets.empty());
  listing.sockets.push_back({{}, 2, 0, peer, std::nullopt});
  const auto orders = sweep();
  ASSERT_EQ(orders.resets.size(), 1);
  EXPECT_EQ(orders.resets[0]->cookie, 1);
  EXPECT_FALSE(orders.pings.empty());
  listing.ping_answers[peer] = listing.began;
  EXPECT_TRUE(sweep().resets.empty());
}

}  // namespace
}  // namespace nearwire::fleet
