// The scenario that runs Go programs, which make their system calls without libc.
#include <fmt/format.h>

#include "base/paths.hpp"
#include "bench/pair.hpp"
#include "bench/scenario.hpp"

namespace nearwire::bench {
namespace {

constexpr double kSeconds = 3;
constexpr size_t kSize = 1024;
constexpr Seconds kLongestBuild{300};

// Built here, by whichever Go is first in PATH, so that building Nearwire needs none.
std::string gopher(const Rig& rig) {
  std::string program = rig.folder() / "gopher";
  if (!std::filesystem::exists(program)) {
    Process("go", {"env", "CGO_ENABLED=0", "go", "build", "-o", program, base::installed_part("gopher.go")})
        .finish(kLongestBuild);
  }
  return program;
}

Figures measure(const Rig& rig, const std::string& protocol, uint64_t seed, Seconds time) {
  const Words command{gopher(rig),
                      "--protocol=" + protocol,
                      fmt::format("--size={}", kSize),
                      fmt::format("--address={}:{}", kServerVm.ipv4(), kServerPort),
                      fmt::format("--seed={}", static_cast<int64_t>(seed)),
                      fmt::format("--seconds={}", time.count())};
  const auto server = rig.serve(kServerVm, kServerPort, command + Words{"--serve"});
  const auto client = rig.start(kClientVm, command);
  client->read_line(kStartAndEnd);
  Meter meter(rig);
  larkspur::Report report;
  report.requests = std::stoull(client->read_line(time + kStartAndEnd));
  meter.stop();
  report.bytes = report.requests * 2 * kSize;
  return meter.figures(report);
}

Case go_case(std::string name, const std::string& protocol, const Settings& settings) {
  const Seconds time(settings.seconds.value_or(kSeconds));
  return {std::move(name), {}, {"tcp", "nearwire", "sockmap"}, [=](const Rig& rig, const Round& round) {
            const uint64_t seed = round.seed;
            return Rows{{"", measure(rig, protocol, seed, time)}};
          }};
}

}  // namespace

std::vector<Scenario> go_scenarios() {
  return {{"go", "Go clients and servers echoing 1 KiB on 64 connections", [](const Settings& settings) {
             return Cases{go_case("Go, length-prefixed RPC", "frames", settings),
                          go_case("Go, net/rpc", "rpc", settings), go_case("Go, net/http", "http", settings)};
           }}};
}

}  // namespace nearwire::bench
