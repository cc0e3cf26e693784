// A real agent's answers to lines of the control protocol: always one line of JSON, and never a crash. It
// runs in a network namespace of its own, with a temporary state folder.
#include <fcntl.h>
#include <sched.h>

#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>

#include "agent/daemon/host.hpp"
#include "base/error.hpp"
#include "base/files.hpp"
#include "base/log.hpp"
#include "require.hpp"

namespace {

using namespace nearwire;
using nlohmann::json;

struct Fixture {
  Fixture() {
    base::check(unshare(CLONE_NEWNET), "cannot make a network namespace");
    vm_netns = base::open_file("/proc/thread-self/ns/net", O_RDONLY);
    base::check(unshare(CLONE_NEWNET), "cannot make a network namespace");
    log::start("fuzz", "error");
    agent::Briefing briefing;
    briefing.invocation.state_folder = std::filesystem::current_path() / "state";
    std::filesystem::create_directories(briefing.invocation.state_folder);
    host.emplace(loop, briefing, agent::Configuration(),
                 base::open_file("state/totals", O_RDWR | O_CREAT).release(),
                 agent::Host::Handlers{[] {}, nullptr, [](agent::Clock::duration) {}});
  }

  base::Descriptor vm_netns;
  asio::io_context loop{1};
  std::optional<agent::Host> host;
};

// Keeps a request from reaching outside: `reload` signals the parent, and `netns` and `pid` could name
// anything.
bool confine(std::string& line, const Fixture& fixture) {
  json request = json::parse(line, nullptr, false);
  if (!request.is_object()) return true;
  if (request.contains("command") && request["command"] == "reload") return false;
  if (request.contains("pid") && request["pid"].is_number()) request["pid"] = 0;
  if (request.contains("netns") && request["netns"].is_string() &&
      !request["netns"].get<std::string>().empty()) {
    request["netns"] = fmt::format("/proc/self/fd/{}", fixture.vm_netns.get());
  }
  line = request.dump();
  return true;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static Fixture& fixture = *new Fixture;
  std::string line(reinterpret_cast<const char*>(data), size);
  if (!confine(line, fixture)) return 0;
  std::string answer;
  fixture.host->answer(line, true, [&](std::string text) { answer = std::move(text); });
  const auto busy = asio::make_work_guard(fixture.loop);
  fixture.loop.restart();
  while (answer.empty()) fixture.loop.run_one();
  require(answer.find('\n') == answer.size() - 1, "an answer is one line");
  const json parsed = json::parse(answer);
  require(parsed.contains("result") != parsed.contains("error"), "an answer is a result or an error");
  fixture.loop.poll();
  return 0;
}
