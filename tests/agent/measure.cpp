// Times the agent alone, with scripted guests: pairing 12,000 connections, and sealing a VM that has 600.
#include <fmt/format.h>
#include <sys/resource.h>

#include "base/error.hpp"
#include "base/files.hpp"
#include "runs.hpp"

namespace nearwire::test {
namespace {

constexpr int kRounds = 5;

double milliseconds_of(const std::function<void()>& work) {
  const auto start = std::chrono::steady_clock::now();
  work();
  return std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now() - start).count();
}

// One process cannot hold both ends of 12,000 connections, so each is offered `repeats` times. The client's
// lanes stand for the VMs that a real one would talk to.
void pair_all(ScriptedGuest& client, ScriptedGuest& server, const std::vector<Connection>& connections,
              int repeats) {
  constexpr uint32_t kLanes = 39;
  for (int repeat = 0; repeat < repeats; ++repeat) {
    client.seats.clear();
    server.seats.clear();
    uint32_t count = 0;
    for (const Connection& connection : connections) {
      client.offer(connection.client, 0, count++ % kLanes);
      server.offer(connection.server);
    }
    while (client.seats.size() < count || server.seats.size() < count) {
      client.attend();
      server.attend();
      if (!client.refusals.empty() || !server.refusals.empty()) base::fail("an offer was refused");
    }
  }
}

void measure(const char* what, size_t count, int repeats, bool with_unread) {
  const OneHost host;
  std::vector<Connection> connections;
  while (connections.size() < count) connections.push_back(host.connect(0, 1));
  const std::string schedstat = "/proc/" + host.agent.status().at("worker_pid").dump() + "/schedstat";
  const auto cpu = [&] { return std::stod(base::read_file(schedstat)) / 1e6; };
  for (int round = 0; round < kRounds; ++round) {
    ScriptedGuest client(host, 0);
    ScriptedGuest server(host, 1);
    const double start = cpu();
    const double pairing = milliseconds_of([&] { pair_all(client, server, connections, repeats); });
    const double paired = cpu();
    for (const Connection& each : std::span(connections).first(with_unread ? count : 0))
      write_to_ring(server.seats.at(each.server.get()), each.server, "x");
    const double sealing = milliseconds_of([&] { host.agent.depart("vm1"); });
    fmt::print("{}: pairing {:.0f} ms ({:.0f} ms of the agent's CPU), departure {:.2f} ms\n", what, pairing,
               paired - start, sealing);
    host.agent.arrive(host.spec(1));
  }
}

}  // namespace
}  // namespace nearwire::test

int main() {
  rlimit descriptors{};
  getrlimit(RLIMIT_NOFILE, &descriptors);
  descriptors.rlim_cur = descriptors.rlim_max;
  setrlimit(RLIMIT_NOFILE, &descriptors);
  nearwire::test::measure("600 connections", 600, 1, false);
  nearwire::test::measure("600 connections, all with unread bytes", 600, 1, true);
  nearwire::test::measure("12,000 connections", 6000, 2, false);
}
