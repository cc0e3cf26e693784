// Registers each case once for every state and family, as Suite.Name/STATE_v4 and _v6, and runs it in a
// process of its own. test_cases.py picks the states by filter, and serves migrations on standard input.
#include <sys/wait.h>

#include <array>
#include <cstring>

#include "harness/run.hpp"

namespace nearwire::differential {
namespace {

constexpr int kFailed = 255;  // any other exit status of a run is its number of steps

constexpr std::array kStates = {
    std::pair{State::kKernel, "kernel"},   std::pair{State::kTcp, "tcp"},
    std::pair{State::kRings, "rings"},     std::pair{State::kSealed, "sealed"},
    std::pair{State::kSpilled, "spilled"}, std::pair{State::kMigrating, "migrating"}};

int runner = -1;
std::atomic<int> sigpipe_count = 0;

[[noreturn]] void run_body(Body body) {
  alarm(hang_seconds());
  on_signal(SIGPIPE, [](int) { ++sigpipe_count; });
  try {
    run.pair = new_pair();
    // `a` is the end that connected over IPv4, and the accepted one over IPv6.
    if (run.family == AF_INET6) std::swap(run.pair.a, run.pair.b);
    run.process = getpid();
    if (!testing::Test::HasFailure()) body(run.pair.a, run.pair.b);
  } catch (const std::exception& error) {
    ADD_FAILURE() << error.what();
  }
  (void)fflush(stdout);
  _exit(testing::Test::HasFailure() ? kFailed : std::min(run.steps.load(), kFailed - 1));
}

class CaseTest : public testing::Test {
 public:
  CaseTest(Body body, State state, int family) : body_(body), state_(state), family_(family) {}

  void TestBody() override {
    const int steps = run_once(-1);
    if (state_ != State::kMigrating) return;
    // Migrations take most of the suite's time, so the two families share the steps.
    for (int before = family_ == AF_INET ? 0 : 1; before < steps && !HasFailure(); before += 2)
      run_once(before);
  }

 private:
  int run_once(int migrate_before) {
    run.state = state_;
    run.family = family_;
    run.migrate_before = migrate_before;
    (void)fflush(stdout);
    const pid_t child = must(fork(), "fork");
    if (child == 0) run_body(body_);
    const int status = exit_status(child);
    if (status == kFailed || status < 0) {
      ADD_FAILURE() << (status == -SIGALRM ? "hung"
                        : status < 0       ? strsignal(-status)
                                           : "failed")
                    << (migrate_before < 0 ? ""
                                           : ", migrating before step " + std::to_string(migrate_before));
    }
    return status;
  }

  Body body_;
  State state_;
  int family_;
};

}  // namespace

bool register_case([[maybe_unused]] const char* suite, const char* name, Body body, Sweep sweep) {
  for (const auto& [state, state_name] : kStates) {
    if (state == State::kMigrating && sweep != Sweep::kEveryStep) continue;
    if (sweep == Sweep::kKernelAndRings && state != State::kKernel && state != State::kRings) continue;
    for (const int family : {AF_INET, AF_INET6}) {
      const std::string full = std::string(name) + "/" + state_name + (family == AF_INET ? "_v4" : "_v6");
      [[maybe_unused]] const auto make = [=, state = state]() -> testing::Test* {
        return new CaseTest(body, state, family);
      };
#ifndef __clang_analyzer__  // it cannot see that GoogleTest keeps the factory
      testing::RegisterTest(suite, full.c_str(), nullptr, nullptr, __FILE__, __LINE__, make);
#endif
    }
  }
  return true;
}

// The request names its case, since a failed migration can leave this process frozen.
void migrate() {
  const testing::TestInfo& test = *testing::UnitTest::GetInstance()->current_test_info();
  char request[256] = "m";
  (void)snprintf(request + 1, sizeof request - 1, "%s.%s\n", test.test_suite_name(), test.name());
  must(TEMP_FAILURE_RETRY(write(runner, request, strlen(request))), "asking for a migration");
  EXPECT_EQ(TEMP_FAILURE_RETRY(read(runner, request, 1)), 1) << "the migration failed";
}

void step() {
  if (getpid() == run.process && run.steps++ == run.migrate_before) migrate();
}

int sigpipes() {
  return sigpipe_count.exchange(0);
}

}  // namespace nearwire::differential

int main(int argc, char** argv) {
  testing::InitGoogleTest(&argc, argv);
  closefrom(STDERR_FILENO + 1);
  nearwire::differential::runner = dup(STDIN_FILENO);  // some cases replace descriptor 0
  return RUN_ALL_TESTS();
}
