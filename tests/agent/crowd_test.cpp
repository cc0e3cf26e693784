// The agent's loops on a host with many VMs, sessions and channels.
#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <map>

#include "agent/broker/desk_pace.hpp"
#include "agent/broker/tour.hpp"
#include "agent/fleet/anchors.hpp"
#include "agent/local/hearing.hpp"
#include "base/descriptor.hpp"

namespace nearwire::agent {
namespace {

struct Caller : Hearing::Listener {
  void hear(uint32_t /*events*/) override { ++heard; }

  base::Descriptor line{eventfd(0, EFD_CLOEXEC)};
  int heard = 0;
};

TEST(Crowd, EachCallOfASessionIsHeardAtOnce) {
  asio::io_context loop;
  Hearing hearing(loop);
  std::array<Caller, 40> callers;
  for (Caller& caller : callers) ASSERT_TRUE(hearing.add(caller.line.get(), caller));
  Caller& urgent = callers[0];
  for (int calls = 1; calls < 1000; ++calls) {
    eventfd_write(urgent.line.get(), 1);
    while (loop.poll() > 0) {
    }
    ASSERT_EQ(urgent.heard, calls);
  }
}

TEST(Crowd, ATourPausesAndVisitsEachRemainingEntryOnce) {
  asio::io_context loop;
  std::map<int, int> visits;
  for (int key = 0; key < 1000; ++key) visits[key] = 0;
  Tour tour(loop, visits);
  tour.begin({}, [](int& count) { ++count; });
  ASSERT_TRUE(tour.is_under_way());
  visits.erase(std::ranges::find(visits, 0, &std::pair<const int, int>::second));
  loop.run();
  EXPECT_FALSE(tour.is_under_way());
  for (const auto& [key, count] : visits) ASSERT_EQ(count, 1);
}

// How many wishes of ten desks each are answered at that time.
int answer_all(DeskPace& pace, DeskPace::Time now) {
  int answers = 0;
  for (; pace.take(now); ++answers) pace.spend(10);
  return answers;
}

TEST(Crowd, DesksAreGivenAtThePaceOfTheCores) {
  using namespace std::chrono_literals;
  DeskPace pace(8);
  DeskPace::Time now{1h};
  ASSERT_TRUE(pace.is_open(now));
  for (uint64_t name = 0; name < 1000; ++name) pace.add({1, 2, name});
  EXPECT_FALSE(pace.is_open(now));
  EXPECT_EQ(answer_all(pace, now), 26);
  int answers = 0;
  for (int step = 0; step < 100; ++step) answers += answer_all(pace, now += 10ms);
  EXPECT_EQ(answers, 100);
  EXPECT_EQ(answer_all(pace, now + 1h), 26) << "an idle hour earns no more than the first burst";
}

TEST(Crowd, VmsTakeTurnsAtDesks) {
  DeskPace pace(2);
  for (uint64_t name = 0; name < 100; ++name) pace.add({1, 9, name});
  for (const uint64_t vm : {2, 3}) pace.add({vm, 9, 0});
  std::vector<uint64_t> served;
  while (served.size() < 5) served.push_back(pace.take({}).value_or(DeskPace::Key{})[0]);
  EXPECT_EQ(served, (std::vector<uint64_t>{1, 2, 3, 1, 1}));
}

// Asio gives a closed descriptor's queued event to the next one that is opened.
TEST(Crowd, AnotherDescriptorsEventIsNotTakenForAVmsDeath) {
  asio::io_context loop;
  int deaths = 0;
  fleet::Anchors anchors(
      loop, [&](auto...) { ++deaths; }, [](auto) {});
  std::vector<asio::posix::stream_descriptor> ready;
  while (ready.size() < 2) ready.emplace_back(loop, eventfd(1, EFD_CLOEXEC));
  for (auto& each : ready) {
    each.async_wait(asio::posix::descriptor_base::wait_read, [&](std::error_code) {
      ready.clear();
      anchors.watch({fleet::anchor_of(getpid()), fleet::anchor_of(getppid())});
    });
  }
  loop.poll();
  EXPECT_TRUE(ready.empty());
  EXPECT_EQ(deaths, 0);
}

}  // namespace
}  // namespace nearwire::agent
