// What keeps commands from queueing behind other work, and a queue from feeding itself.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <thread>

#include "agent/daemon/precedence.hpp"
#include "agent/daemon/server.hpp"
#include "agent/vms/scheduling.hpp"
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
  const auto saved = [&] { return base::read_file(host.lab.agent_folder(lab::Host{0}) / "state.json"); };
  for (const bool departs : {true, false}) {
    const auto command = [&] {
      departs ? (void)host.agent.depart("vm1", "elsewhere") : (void)host.agent.arrive(host.spec(1));
    };
    command();
    // An earlier change may still be on its way to the file, so it is not enough that the file changes.
    ASSERT_TRUE(eventually([&] { return (saved().find("elsewhere") != std::string::npos) == departs; }));
    const std::string after = saved();
    command();
    std::this_thread::sleep_for(std::chrono::milliseconds(100));  // the file is written in the background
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
  const std::jthread offers([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) guest.offer(connection.client);
  });
  EXPECT_TRUE(gains_precedence_by([&] { hold_up(kHoldUp); }));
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
