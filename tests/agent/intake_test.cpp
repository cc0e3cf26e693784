#include "agent/local/intake.hpp"

#include <gtest/gtest.h>

#include <algorithm>

namespace nearwire::agent {
namespace {

class Intakes : public testing::Test {
 protected:
  struct Process {
    Intake::Vm vm;
    std::unique_ptr<wire::Mailbox> mailbox = std::make_unique<wire::Mailbox>();
  };

  // Each VM's first process comes before any second one.
  void start(size_t vms, size_t workers, bool have_channels = false) {
    for (size_t started = 0; started < vms * workers; ++started) {
      const Process& process = processes_.emplace_back(Process{&names_.at(started % vms)});
      intake_.add(process.vm, *process.mailbox, have_channels);
    }
  }

  void end_all_but(size_t left) {
    for (; processes_.size() > left; processes_.pop_back())
      intake_.remove(processes_.back().vm, *processes_.back().mailbox);
  }

  [[nodiscard]] size_t let_in() const {
    return std::ranges::count_if(processes_, [this](const Process& each) {
      const bool is_let_in = intake_.is_let_in(each.vm, *each.mailbox);
      EXPECT_EQ(is_let_in, each.mailbox->busy_from.load() == 0);
      return is_let_in;
    });
  }

  void run_until_idle() {
    loop_.restart();
    loop_.run();
  }

  [[nodiscard]] int crowds() const { return crowds_; }

 private:
  asio::io_context loop_;
  int crowds_ = 0;
  std::array<char, 128> names_{};
  std::vector<Process> processes_;
  Intake intake_{loop_, [this] { ++crowds_; }};
};

TEST_F(Intakes, AFewVmsNeverWait) {
  start(7, 250);
  EXPECT_EQ(let_in(), 7 * 250);
}

TEST_F(Intakes, NorDoProcessesThatHaveChannels) {
  start(60, 16, true);
  EXPECT_EQ(let_in(), 60 * 16);
}

TEST_F(Intakes, AStartingHostIsLetInByAndBy) {
  start(60, 16);
  EXPECT_GE(let_in(), 64);
  EXPECT_LT(let_in(), 60 * 16);
  end_all_but(100);
  run_until_idle();
  EXPECT_EQ(let_in(), 100);
}

TEST_F(Intakes, ACrowdWaitsUntilItEnds) {
  start(110, 24);
  EXPECT_GE(let_in(), 64);
  run_until_idle();
  EXPECT_EQ(let_in(), 0);
  EXPECT_EQ(crowds(), 1);
  end_all_but(80);
  run_until_idle();
  EXPECT_EQ(let_in(), 80);
}

}  // namespace
}  // namespace nearwire::agent
