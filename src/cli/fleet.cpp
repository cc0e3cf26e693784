#include <thread>

#include "agent/fleet/timing.hpp"
#include "base/error.hpp"
#include "cli/command.hpp"
#include "control/client.hpp"
#include "control/places.hpp"

namespace nearwire::cli {
namespace {

using namespace std::chrono_literals;

constexpr auto kBetweenLooks = 20ms;

// A host that has missed the notice is told by any witness that has it.
void announce_pause(const control::Client& agent, fleet::Time length) {
  const auto deadline = std::chrono::steady_clock::now() + fleet::kErrorDue;
  for (nlohmann::json status = agent.call("fleet", {{"pause_ms", length.count()}});;
       status = agent.call("fleet")) {
    const int told = status.at("hosts_told_of_pause");
    const int others = status.at("known_hosts").get<int>() - 1;
    if (told == others) return;
    if (std::chrono::steady_clock::now() >= deadline) {
      if (told == 0)
        base::fail(
            "no other host has confirmed the notice: they are out of reach, or run an earlier release");
      return fmt::print(stderr, "nearwire: warning: {} of {} other hosts have confirmed the notice\n", told,
                        others);
    }
    std::this_thread::sleep_for(kBetweenLooks);
  }
}

struct Options {
  std::string state_folder = control::kMachineStateFolder;
  int64_t seconds = 0;
  std::string address;

  [[nodiscard]] control::Client agent() const { return control::Client(state_folder); }
};

const Command kFleet([](CLI::App& nearwire) {
  CLI::App* group = nearwire.add_subcommand("fleet", "Tell the other hosts of a pause or a retirement");
  group->require_subcommand(1);
  const auto options = std::make_shared<Options>();
  const auto add = [&](const char* name, const char* description, std::function<void()> action) {
    CLI::App* command = group->add_subcommand(name, description)->callback(std::move(action));
    command->add_option("--state-dir", options->state_folder, "The agent's state folder")
        ->envname("NEARWIRE_STATE_DIR")
        ->capture_default_str();
    return command;
  };
  add("pause", "This whole machine is about to be paused. Its connections are kept",
      [options] { announce_pause(options->agent(), options->seconds * 1s); })
      ->add_option("seconds", options->seconds, "From now until the pause has ended at the latest")
      ->required()
      ->check(CLI::Range(int64_t{1}, fleet::kLongestPause / 1s));
  add("resume", "The pause is over, so this host's silence counts again",
      [options] { announce_pause(options->agent(), 0s); });
  add("retire", "Another host has gone for good. Every host forgets it",
      [options] {
        options->agent().call("fleet", {{"retire", options->address}});
      })
      ->add_option("address", options->address, "The address of its fleet.listen, without the port")
      ->required();
});

}  // namespace
}  // namespace nearwire::cli
