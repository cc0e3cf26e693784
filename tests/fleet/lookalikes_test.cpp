// Why some errors must be late. Each test plays one fleet twice: the peer dies in one run, and lives in the
// other. Until the error is due, the same things reach the partner's host in both. So an agent that gave the
// error in time would also reset the living peer's connection. journal/lookalikes.md has their rows.
#include <gtest/gtest.h>

#include "seed.hpp"
#include "simulation.hpp"

namespace nearwire::fleet {
namespace {

using Traffic = Simulation::Traffic;

constexpr Time kPromise = 2s;

// The partner is VM 0 on host 0, and its peer is VM 1 on host 1. VM n + 3 shares the host of VM n.
struct Story {
  std::function<void(Simulation&)> before{};
  std::function<void(Simulation&)> death;
  std::function<void(Simulation&)> lookalike;
  std::function<void(Simulation&, bool lives)> end;  // of the second fault, once the error is due
  Time patience = kPatience;
};

// Everything that host 0 can observe, with its time.
std::vector<std::string> play(const Story& story, bool lives) {
  Simulation fleet(3, 2, test_seed(),
                   {.clocks_differ = true, .note_condemned = false, .patience = {story.patience}});
  const size_t socket = fleet.connect(0, 1);
  if (story.before) story.before(fleet);
  fleet.run(3s);

  std::vector<std::string> seen;
  fleet.on_arrival = [&](size_t host, const std::string& what) {
    if (host == 0) seen.push_back(std::to_string(fleet.now.count()) + ' ' + what);
  };
  (lives ? story.lookalike : story.death)(fleet);
  fleet.run(kPromise);
  fleet.on_arrival = {};
  EXPECT_TRUE(fleet.sockets[socket].open());

  story.end(fleet, lives);
  fleet.run(lives ? 15s : kPromise);
  EXPECT_EQ(fleet.sockets[socket].open(), lives);
  return seen;
}

void expect_alike(const Story& story) {
  const std::vector<std::string> with_death = play(story, false);
  EXPECT_FALSE(with_death.empty());
  EXPECT_TRUE(with_death == play(story, true));
}

void pause(Simulation& fleet, size_t vm, bool paused = true) {
  fleet.runs[fleet.run_of(vm)].frozen = paused;
}

// Its process at the source ends, and no agent is told where it is.
void move_unannounced(Simulation& fleet) {
  fleet.lose_in_transit(1, 1);
  fleet.runs[fleet.run_of(1)].host = 2;
}

void die_in_transit(Simulation& fleet) {
  fleet.lose_in_transit(1, 1);
  fleet.runs[fleet.run_of(1)].died = fleet.now;
}

TEST(Lookalikes, ACrashUnderAFrozenAgentAndAPause) {
  expect_alike({.before = [](Simulation& fleet) { fleet.machines[1].paused = true; },
                .death = [](Simulation& fleet) { fleet.crash_vm(1, 1); },
                .lookalike = [](Simulation& fleet) { pause(fleet, 1); },
                .end = [](Simulation& fleet, bool) { fleet.resume_agent(1); }});
}

TEST(Lookalikes, ADeathInTransitAndALateAnnouncementWhileThePartnerIsPaused) {
  expect_alike({.before = [](Simulation& fleet) { pause(fleet, 0); },
                .death = die_in_transit,
                .lookalike = move_unannounced,
                .end = [](Simulation& fleet, bool) { pause(fleet, 0, false); }});
}

// Here the usual patience gives the error in time, and so resets the living peer's connection.
TEST(Lookalikes, ADeathInTransitAndAPauseBeforeTheAnnouncement) {
  const auto move_and_pause = [](Simulation& fleet) {
    move_unannounced(fleet);
    pause(fleet, 1);
  };
  expect_alike({.death = die_in_transit,
                .lookalike = move_and_pause,
                .end =
                    [](Simulation& fleet, bool lives) {
                      if (lives) fleet.arrive(fleet.run_of(1), 2);
                    },
                .patience = 3s});
}

TEST(Lookalikes, ADeathInTransitAndAnArrivalBehindAThirdHostsQueue) {
  for (const bool is_outward : {true, false}) {
    const auto queue = [=](Simulation& fleet) -> Time& {
      return is_outward ? fleet.machines[2].queue_out : fleet.machines[2].queue_in;
    };
    const auto arrive = [=](Simulation& fleet) {
      move_unannounced(fleet);
      if (is_outward) fleet.arrive(fleet.run_of(1), 2);
    };
    expect_alike({.before =
                      [=](Simulation& fleet) {
                        fleet.connect(2, 4, Traffic::kDatagrams);
                        queue(fleet) = 2500ms;
                      },
                  .death = die_in_transit,
                  .lookalike = arrive,
                  .end =
                      [=](Simulation& fleet, bool) {
                        queue(fleet) = 0ms;
                        fleet.run(2500ms);
                      }});
  }
}

TEST(Lookalikes, AHostsCrashAndAShortPartitionBehindAQueue) {
  const auto cut_briefly = [](Simulation& fleet) {
    fleet.machines[1].side = 1;
    fleet.at(fleet.now + 990ms, [&] { fleet.machines[1].side = 0; });
  };
  expect_alike({.before =
                    [](Simulation& fleet) {
                      fleet.connect(0, 2, Traffic::kDatagrams);
                      fleet.machines[0].queue_in = 1050ms;
                    },
                .death = [](Simulation& fleet) { fleet.crash_host(1); },
                .lookalike = cut_briefly,
                .end = [](Simulation&, bool) {}});
}

TEST(Lookalikes, AHostsCrashAndACutOfTheOwnAgentWhileABystandersIsCut) {
  const auto cut_own_agent = [](Simulation& fleet) {
    fleet.machines[0].agent_cut_off = true;
    pause(fleet, 1);
  };
  expect_alike({.before =
                    [](Simulation& fleet) {
                      fleet.connect(3, 2, Traffic::kBusy);
                      fleet.machines[2].agent_cut_off = true;
                    },
                .death = [](Simulation& fleet) { fleet.crash_host(1); },
                .lookalike = cut_own_agent,
                .end =
                    [](Simulation& fleet, bool) {
                      for (Simulation::Machine& machine : fleet.machines) machine.agent_cut_off = false;
                    }});
}

// VM 4 goes on talking from its address: from host 2 in one run, and from its own host in the other.
TEST(Lookalikes, AHostsCrashWithABorrowedAddressAndACutAgentWithAPausedVm) {
  const auto crash = [](Simulation& fleet) {
    fleet.runs[fleet.run_of(4)].host = 2;
    fleet.crash_host(1);
  };
  const auto cut = [](Simulation& fleet) {
    fleet.machines[1].agent_cut_off = true;
    pause(fleet, 1);
  };
  expect_alike({.before = [](Simulation& fleet) { fleet.connect(3, 4, Traffic::kBulk); },
                .death = crash,
                .lookalike = cut,
                .end =
                    [](Simulation& fleet, bool lives) {
                      if (!lives) fleet.arrive(fleet.run_of(4), 2);
                    }});
}

TEST(Lookalikes, AQuickRebootAndAStoppedAgentWithAPausedVm) {
  const auto reboot = [](Simulation& fleet) {
    fleet.crash_host(1);
    fleet.machines[1].powered = true;
  };
  const auto stop = [](Simulation& fleet) {
    fleet.kill_agent(1);
    pause(fleet, 1);
  };
  expect_alike({.death = reboot, .lookalike = stop, .end = [](Simulation& fleet, bool lives) {
                  lives ? fleet.restart_agent(1, true) : fleet.reboot(1);
                }});
}

}  // namespace
}  // namespace nearwire::fleet
