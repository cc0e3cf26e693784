// What keeps commands from queueing behind other work, and a queue from feeding itself.
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/user.h>
#include <sys/wait.h>

#include <thread>

#include "agent/common/scheduling.hpp"
#include "agent/daemon/precedence.hpp"
#include "agent/daemon/server.hpp"
#include "base/files.hpp"
#include "base/precedence.hpp"
#include "lab/faults.hpp"
#include "scripted_guest.hpp"

namespace nearwire::test {
namespace {

constexpr int kVms = 40;
constexpr int kCallers = 30;

// A loop whose VMs always have work, and a server on it.
class Backlog : public testing::Test {
 protected:
  void keep_busy(agent::Turns& vm) {
    vm.add([this, &vm] {
      ++turns;
      std::this_thread::sleep_for(std::chrono::milliseconds(1));  // longer than a turn
      keep_busy(vm);
    });
  }

  [[nodiscard]] base::Descriptor ask() const {
    base::Descriptor caller(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
    EXPECT_EQ(connect(caller.get(), address.get(), address.size()), 0);
    EXPECT_EQ(write(caller.get(), "\n", 1), 1);
    return caller;
  }

  asio::io_context loop{1};
  agent::Clock::duration longest_delay{};
  agent::Rota rota{loop,
                   [this](agent::Clock::duration delay) { longest_delay = std::max(longest_delay, delay); }};
  int turns = 0;
  std::vector<bool> awaited;
  base::UnixAddress address{std::string(1, '\0') + "backlog" + std::to_string(getpid())};
  agent::Server server{
      loop,
      {address.get(), address.size()},
      {"\n", false, [this](const std::string& line, bool is_awaited, const agent::Server::Reply& reply) {
         awaited.push_back(is_awaited);
         reply(line);
       }}};
};

TEST_F(Backlog, CommandsWaitForAFewTurnsHoweverManyVmsAndCallersThereAre) {
  std::vector<std::shared_ptr<agent::Turns>> vms(kVms);
  for (auto& vm : vms) keep_busy(*(vm = std::make_shared<agent::Turns>(rota)));
  std::vector<base::Descriptor> callers(kCallers);
  for (auto& caller : callers) caller = ask();
  while (awaited.size() < kCallers) loop.run_one();
  EXPECT_LE(turns, 4);
}

TEST_F(Backlog, ACallerThatHasGoneIsToldFromOneThatHasOnlyStoppedWriting) {
  ask().reset();
  const base::Descriptor patient = ask();
  shutdown(patient.get(), SHUT_WR);
  while (awaited.size() < 2) loop.run_one();
  EXPECT_EQ(awaited, (std::vector{false, true}));
}

TEST_F(Backlog, ARepeatedArrivalOrDepartureChangesNothing) {
  const OneHost host;
  const auto saved = [&] {
    const std::string file = base::read_file(host.lab.agent_folder(lab::Host{0}) / "live/records");
    return file.substr(0, file.find('\0'));
  };
  // A worker adds this row a second after its start.
  ASSERT_TRUE(eventually([&] { return saved().find("home_cores") != std::string::npos; }));
  for (const bool departs : {true, false}) {
    const auto command = [&] {
      departs ? (void)host.agent.depart("vm1", "elsewhere") : (void)host.agent.arrive(host.spec(1));
    };
    const std::string before = saved();
    command();
    const std::string after = saved();
    // Its own row alone has been added.
    ASSERT_TRUE(after.starts_with(before));
    EXPECT_EQ(std::ranges::count(after.substr(before.size()), '\n'), 2);
    command();
    EXPECT_EQ(saved(), after);
  }
}

constexpr std::chrono::milliseconds kHoldUp{30};

TEST_F(Backlog, ATurnThatIsHeldUpIsReported) {
  const auto vm = std::make_shared<agent::Turns>(rota);
  vm->add([] {});
  std::this_thread::sleep_for(kHoldUp);
  loop.run_one();
  EXPECT_GE(longest_delay, kHoldUp);
}

bool session_has(pid_t process, std::string_view niceness) {
  return base::read_file(fmt::format("/proc/{}/autogroup", process)).ends_with(niceness);
}

// A real worker, past the precedence that it starts with.
class Worker : public testing::Test {
 protected:
  void SetUp() override {
    if (!std::filesystem::exists("/proc/self/autogroup"))
      GTEST_SKIP() << "this kernel does not group by session";
    std::this_thread::sleep_for(std::chrono::seconds(3));
  }

  [[nodiscard]] bool gains_precedence_by(const std::function<void()>& cause) const {
    return eventually([&] {
      cause();
      return session_has(worker, "nice -15\n");
    });
  }

  void hold_up(std::chrono::milliseconds time) const {
    lab::set_paused(host.lab, lab::Host{0}, true);
    std::this_thread::sleep_for(time);
    lab::set_paused(host.lab, lab::Host{0}, false);
    std::this_thread::sleep_for(kHoldUp);
  }

  // A pause from outside would nearly always find it asleep, if it shares the test's core.
  void hold_up_as_it_reads(const std::function<void()>& send) const {
    ASSERT_EQ(ptrace(PTRACE_SEIZE, worker, 0, PTRACE_O_TRACESYSGOOD), 0);
    ptrace(PTRACE_INTERRUPT, worker, 0, 0);
    ASSERT_EQ(waitpid(worker, nullptr, __WALL), worker);
    send();
    for (user_regs_struct registers{}; registers.orig_rax != SYS_recvmsg;) {
      ptrace(PTRACE_SYSCALL, worker, 0, 0);
      ASSERT_EQ(waitpid(worker, nullptr, __WALL), worker);
      ASSERT_EQ(ptrace(PTRACE_GETREGS, worker, 0, &registers), 0);
    }
    std::this_thread::sleep_for(kHoldUp);
    ptrace(PTRACE_DETACH, worker, 0, 0);
  }

  const OneHost host;
  const pid_t worker = host.agent.status().at("worker_pid");
};

TEST_F(Worker, CommandsGiveItPrecedenceAmongSessions) {
  EXPECT_EQ(getsid(worker), worker);
  EXPECT_TRUE(gains_precedence_by([&] { host.agent.call("undrain"); }));
}

TEST_F(Worker, SoDoesALateHeartbeat) {
  EXPECT_TRUE(gains_precedence_by([&] { hold_up(std::chrono::milliseconds(700)); }));
}

TEST_F(Worker, SoDoesADelayTooShortToMakeAHeartbeatLate) {
  ScriptedGuest guest(host, 1);
  const Connection connection = host.connect(1, 2);
  EXPECT_TRUE(gains_precedence_by([&] { hold_up_as_it_reads([&] { guest.offer(connection.client); }); }));
}

TEST_F(Backlog, PrecedenceLapsesUntilTheWorkerIsLateOrBusy) {
  if (!std::filesystem::exists("/proc/self/autogroup"))
    GTEST_SKIP() << "this kernel does not group by session";
  const auto follows_need = [](agent::Clock::duration lateness, uint64_t commands,
                               agent::Clock::duration delay = {}) {
    base::take_precedence(agent::kWorkersNiceness);
    agent::Precedence precedence;
    precedence.review({}, 0);
    const bool at_first = session_has(getpid(), "nice -15\n");
    std::this_thread::sleep_for(std::chrono::milliseconds(2100));
    precedence.review(std::chrono::milliseconds(20), 3);
    precedence.note_delay(std::chrono::milliseconds(20));
    const bool lapsed = session_has(getpid(), "nice 0\n");
    precedence.review(lateness, commands);
    precedence.note_delay(delay);
    precedence.review({}, 0);
    _exit(at_first && lapsed && session_has(getpid(), "nice -15\n") ? 0 : 1);
  };
  EXPECT_EXIT(follows_need(std::chrono::milliseconds(150), 0), testing::ExitedWithCode(0), "");
  EXPECT_EXIT(follows_need({}, 4), testing::ExitedWithCode(0), "");
  EXPECT_EXIT(follows_need({}, 0, kHoldUp), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace nearwire::test
