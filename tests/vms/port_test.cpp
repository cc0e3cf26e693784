// What the host lets through of all that a VM's agent could say. A socket pair stands for the serial port.
#include <gtest/gtest.h>

#include <csignal>

#include "agent/local/local.hpp"
#include "agent/qemu/remote_local.hpp"

namespace nearwire::agent {
namespace {

using qemu::RemoteLocal;

constexpr uint32_t kStay = 7;
constexpr VmId kOwnVm{3};
constexpr VmId kOtherVm{4};

class Port : public testing::Test {
 protected:
  Port() {
    std::array<int, 2> pair{};
    socketpair(AF_UNIX, SOCK_STREAM, 0, pair.data());
    vm = std::make_shared<serial::Lines>(
        rota, base::Descriptor(pair[0]),
        serial::Lines::Handlers{[this](std::string_view line) {
                                  if (!line.empty()) to_vm.push_back(serial::decode<serial::ToVm>(line));
                                },
                                [](serial::Lines::End) {}});
    vm->read();
    host.emplace(
        rota, kStay, kOwnVm, "vm", base::Descriptor(pair[1]),
        RemoteLocal::Handlers{[this](to_broker::Message message) { heard.push_back(std::move(message)); },
                              [](const auto&) {},
                              [this](RemoteLocal::End how) {
                                death = how == RemoteLocal::End::kClosed;
                                host.reset();
                              }});
    std::signal(SIGPIPE, SIG_IGN);
    settle();
  }

  void settle() {
    loop.restart();
    while (loop.poll() > 0) continue;
  }
  void write(const std::string& line) {
    vm->write(line);
    settle();
  }
  void say(const serial::ToHost& message) { write(serial::encode(message)); }
  void greet() { say(std::get<serial::Hello>(to_vm.at(0))); }
  // Returns the broker's id for it.
  SessionId begin_session() {
    greet();
    say(to_broker::Began{kOtherVm, SessionId{1}, 100});
    const auto began = std::get<to_broker::Began>(heard.at(0));
    EXPECT_EQ(began.vm, kOwnVm);
    heard.clear();
    return began.session;
  }
  void expect_cut_off(SessionId session) {
    EXPECT_EQ(death, false);
    ASSERT_EQ(heard.size(), 1U);
    EXPECT_EQ(std::get<to_broker::Ended>(heard[0]).session, session);
  }

  asio::io_context loop;
  Rota rota{loop, [](Clock::duration) {}};
  std::shared_ptr<serial::Lines> vm;
  std::optional<RemoteLocal> host;
  std::vector<serial::ToVm> to_vm;
  std::vector<to_broker::Message> heard;
  std::optional<bool> death;
};

TEST_F(Port, AVmNamesOnlyItsOwnSessions) {
  const SessionId session = begin_session();
  EXPECT_EQ(RemoteLocal::origin_of(static_cast<uint64_t>(session)), kStay);
  say(to_broker::AskedRecall{VmId{99}, wire::RecallSocket{.cookie = 5}});
  EXPECT_EQ(std::get<to_broker::AskedRecall>(heard.at(0)).vm, kOwnVm);
  host->hear(to_local::Examine{kOwnVm, {{1, session, {}, {}, true}}});
  settle();
  EXPECT_EQ(std::get<to_local::Examine>(to_vm.back()).items.at(0).session, SessionId{1});
  say(to_broker::Examined{kOwnVm, {{1, {}}}});
  heard.clear();
  say(to_broker::Ended{SessionId{static_cast<uint64_t>(session) * 2}, true});
  expect_cut_off(session);
}

TEST_F(Port, AFindingCountsOnlyForTheOfferThatWasAskedAbout) {
  wire::Offer offer{};
  offer.local.port = offer.remote.port = 80;
  host->hear(to_local::Examine{kOwnVm, {{11, begin_session(), offer, {}, true}}});
  say(to_broker::Examined{kOwnVm, {{12, offer}}});
  EXPECT_TRUE(heard.empty());
  to_broker::Finding claim{11, offer};
  claim.offer.local.port = claim.offer.remote.port = 22;
  claim.in_host.emplace();
  for (int times = 0; times < 2; ++times) say(to_broker::Examined{kOtherVm, {claim}});
  ASSERT_EQ(heard.size(), 1U);
  const auto& answer = std::get<to_broker::Examined>(heard[0]);
  EXPECT_EQ(answer.vm, kOwnVm);
  EXPECT_EQ(answer.findings.at(0).offer.local.port, 80);
  EXPECT_EQ(answer.findings.at(0).offer.remote.port, 80);
  EXPECT_FALSE(answer.findings.at(0).in_host);
}

TEST_F(Port, OnlyItsOwnTicketEndsAVmsPartOfASeal) {
  const SessionId session = begin_session();
  const auto file = std::make_shared<ChannelFile>(make_channel_memfd({}).get());
  host->assign({9, 1, 1, 0}, file->memory());
  host->hear(to_local::BeginSeal{session, KeptSlots(file), {}, 9, 1});
  settle();
  const Ticket ticket = std::get<serial::BeginSeal>(to_vm.back()).slots.ticket;
  for (const Ticket other : {ticket - 1, ticket + 1}) say(serial::Released{other});
  EXPECT_EQ(file->slot_errands, 1);
  say(serial::Released{ticket});
  EXPECT_EQ(file->slot_errands, 0);
}

TEST_F(Port, WhatWasMeantForAnEarlierHostIsSkipped) {
  write("0,0]]]");
  say(serial::Hello{1});
  say(to_broker::Began{kOwnVm, SessionId{5}, 100});
  EXPECT_TRUE(heard.empty());
  begin_session();
  EXPECT_FALSE(death);
}

TEST_F(Port, AnotherReleaseIsNotHeard) {
  say(serial::Hello{std::get<serial::Hello>(to_vm.at(0)).nonce, wire::kVersion + 1});
  EXPECT_EQ(death, false);
}

TEST_F(Port, SessionsAreBounded) {
  greet();
  for (uint64_t id = 1; id <= Local::kMostSessionsInVm + 1; ++id)
    vm->write(serial::encode<serial::ToHost>(to_broker::Began{kOwnVm, SessionId{id}, 100}));
  while (!death) loop.run_one();
  const auto is_beginning = [](const auto& each) { return std::holds_alternative<to_broker::Began>(each); };
  EXPECT_EQ(std::ranges::count_if(heard, is_beginning), Local::kMostSessionsInVm);
}

TEST_F(Port, AVmThatReadsNothingIsCutOff) {
  const SessionId session = begin_session();
  const to_local::Examine batch{kOwnVm, {64, {1, session, {}, {}, true}}};
  const size_t bytes = serial::encode<serial::ToVm>(batch).size();
  for (size_t sent = 0; sent < 2 * serial::Lines::kMostUnsent; sent += bytes) host->hear(batch);
  while (!death) loop.run_one();
  EXPECT_TRUE(std::get<to_broker::Examined>(heard.back()).findings.empty());
  heard.pop_back();
  expect_cut_off(session);
}

TEST_F(Port, TheEndOfQemuIsTheDeathOfItsProcesses) {
  begin_session();
  vm.reset();
  settle();
  EXPECT_EQ(death, true);
  EXPECT_TRUE(std::get<to_broker::Ended>(heard.at(0)).has_died);
}

class Nonsense : public Port, public testing::WithParamInterface<std::string> {};

TEST_P(Nonsense, EndsTheVmsSessions) {
  const SessionId session = begin_session();
  write(GetParam());
  expect_cut_off(session);
}

std::string line_of(const serial::ToHost& message) {
  return serial::encode(message);
}

INSTANTIATE_TEST_SUITE_P(
    Lines, Nonsense,
    testing::Values(
        "\xff", "{}", "[99,[]]", "[1,[0]]", "[1,[0,-1]]", "[1,[0,0.5]]", "[1,[0,4294967296]]",
        std::string(100'000, '[') + std::string(100'000, ']'), std::string(serial::Lines::kLongestLine, ' '),
        line_of(to_broker::Began{kOwnVm, SessionId{1}, 100}),
        line_of(to_broker::Said{SessionId{1}, wire::Mapped{.side = 2, .accepted = 1, .channel = 1}}),
        line_of(to_broker::Said{SessionId{1}, wire::Mapped{wire::Type::kGrow, 2, 1, 1}}),
        line_of(to_broker::AskedRecall{kOwnVm, wire::Recall{.side = 2, .slot = 0, .channel = 1}})));

}  // namespace
}  // namespace nearwire::agent
