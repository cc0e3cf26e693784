// How many connections the agent pairs in a second, when many VMs offer at once. Each pair of VMs is a
// thread. With the argument `status`, another thread asks for the status all the while.
#include <fmt/format.h>
#include <sys/resource.h>

#include <barrier>
#include <sstream>
#include <thread>

#include "base/error.hpp"
#include "base/files.hpp"
#include "scripted_guest.hpp"

namespace nearwire::test {
namespace {

constexpr int kVms = 16;
constexpr int kConnections = 1000;  // of each pair
constexpr int kRepeats = 5;         // one process cannot hold enough sockets, so each is offered again
constexpr uint32_t kLanes = 40;     // which make as many channels
constexpr int kRounds = 3;

double seconds_of(const std::string& stat_file) {
  const std::string text = base::read_file(stat_file);
  std::istringstream fields(text.substr(text.rfind(')') + 1));
  const std::vector<std::string> words{std::istream_iterator<std::string>(fields), {}};
  return (std::stod(words.at(11)) + std::stod(words.at(12))) / static_cast<double>(sysconf(_SC_CLK_TCK));
}

void pair_all(const OneHost& host, int vm, const std::vector<Connection>& connections,
              std::barrier<>& together) {
  constexpr size_t kAtOnce = 100;
  ScriptedGuest client(host, vm);
  ScriptedGuest server(host, vm + 1);
  together.arrive_and_wait();
  for (size_t offered = 0; offered < kRepeats * connections.size();) {
    client.seats.clear();
    server.seats.clear();
    for (const size_t end = offered + kAtOnce; offered < end; ++offered) {
      client.offer(connections[offered % connections.size()].client, 0, offered % kLanes);
      server.offer(connections[offered % connections.size()].server);
    }
    while (client.seats.size() < kAtOnce || server.seats.size() < kAtOnce) {
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
      client.attend();
      server.attend();
      if (!client.refusals.empty() || !server.refusals.empty()) base::fail("an offer was refused");
    }
  }
  together.arrive_and_wait();
  together.arrive_and_wait();
}

void measure(bool with_status) {
  const OneHost host({}, kVms);
  std::vector<std::vector<Connection>> connections(kVms / 2);
  for (int count = 0; count < kConnections * kVms / 2; ++count)
    connections[count % (kVms / 2)].push_back(host.connect(count * 2 % kVms, count * 2 % kVms + 1));
  const std::string worker = host.agent.status().at("worker_pid").dump();
  const auto cpu = [&] {
    return std::array{seconds_of("/proc/" + worker + "/stat"),
                      seconds_of(fmt::format("/proc/{0}/task/{0}/stat", worker))};
  };
  const std::jthread asker([&](const std::stop_token& stop) {
    while (with_status && !stop.stop_requested()) std::ignore = host.agent.status();
  });
  for (int round = 0; round < kRounds; ++round) {
    std::barrier together(kVms / 2 + 1);
    std::vector<std::jthread> threads;
    for (int vm = 0; vm < kVms; vm += 2)
      threads.emplace_back(pair_all, std::cref(host), vm, std::cref(connections[vm / 2]), std::ref(together));
    const auto before = cpu();
    together.arrive_and_wait();
    const auto began = std::chrono::steady_clock::now();
    together.arrive_and_wait();
    const std::chrono::duration<double> took = std::chrono::steady_clock::now() - began;
    const auto after = cpu();
    together.arrive_and_wait();
    constexpr double kPairings = kRepeats * kConnections * kVms / 2.0;
    fmt::print("{:.0f} pairings a second, each with {:.0f} us of the agent's CPU, {:.0f} us on its loop\n",
               kPairings / took.count(), (after[0] - before[0]) / kPairings * 1e6,
               (after[1] - before[1]) / kPairings * 1e6);
  }
}

}  // namespace
}  // namespace nearwire::test

int main(int count, char** /*arguments*/) {
  rlimit descriptors{};
  getrlimit(RLIMIT_NOFILE, &descriptors);
  descriptors.rlim_cur = descriptors.rlim_max;
  setrlimit(RLIMIT_NOFILE, &descriptors);
  nearwire::test::measure(count > 1);
}
