#include <iostream>

#include "base/error.hpp"
#include "cli/command.hpp"
#include "cli/qemu_moves.hpp"
#include "control/checkpoint.hpp"
#include "control/places.hpp"
#include "libvirt/commands.hpp"
#include "libvirt/host.hpp"

namespace nearwire::cli {
namespace {

// It does not wait for an agent that nobody has started, since that would hold up a domain's start.
nlohmann::json call_agent(const std::string& command, nlohmann::json arguments) {
  if (!control::has_running_agent(control::kMachineStateFolder))
    base::fail("this host's agent is not running: run systemctl start nearwire");
  arguments["libvirt"] = true;
  return agent_at(control::kMachineStateFolder)(command, arguments);
}

struct Options {
  std::string name;
  libvirt::Preparation preparation;
  std::string target;
  libvirt::Words for_virsh;
  int64_t seconds = control::kUsualMove.count();

  void move(const char* verb, libvirt::Words words) const {
    words.insert(words.end(), for_virsh.begin(), for_virsh.end());
    libvirt::move(name, call_agent, std::chrono::seconds(seconds), verb, words);
  }
};

void prepare(const Options& options) {
  std::cout << libvirt::prepare(options.name, options.preparation) << std::flush;
  std::cerr << (options.preparation.applies
                    ? "This takes effect when the domain is next started. A reboot is not enough.\n"
                    : "Nothing has been changed. Add --apply for that.\n");
  if (options.preparation.undoes) return;
  for (const auto check : {libvirt::check_hook, libvirt::check_confinement}) {
    try {
      check();
    } catch (const std::runtime_error& error) {
      fmt::print(stderr, "nearwire: warning: {}\n", error.what());
    }
  }
}

void add_preparation(CLI::App& command, libvirt::Preparation& wanted) {
  command.add_flag("--apply", wanted.applies, "Define the domain with those changes");
  CLI::Option* undo = command.add_flag("--undo", wanted.undoes, "Take them out again, except the IOMMU");
  command.add_option("--address", wanted.addresses, "Its IPv4 and IPv6 addresses")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->excludes(undo);
  command.add_option("--tenant", wanted.tenant, "Only VMs of one tenant are paired")->excludes(undo);
  command.add_option("--peers", wanted.peers, "With how many VMs it can have rings at once (at first: 7)")
      ->check(CLI::Range(1, 63))
      ->excludes(undo);
}

const Command kLibvirt([](CLI::App& nearwire) {
  CLI::App* group =
      nearwire.add_subcommand("libvirt", "Prepare, add and move libvirt's domains (experimental)");
  group->require_subcommand(1);
  const auto options = std::make_shared<Options>();
  const auto for_domain = [&](const char* name, const char* description) {
    CLI::App* command = group->add_subcommand(name, description);
    command->add_option("domain", options->name, "The domain")->required();
    return command;
  };
  const auto for_leaving = [&](const char* name, const char* description) {
    CLI::App* command = for_domain(name, description);
    command
        ->add_option("--within", options->seconds, "The seconds that its partners wait for it to run again")
        ->check(CLI::Range(int64_t{1}, control::kLongestMove.count()))
        ->capture_default_str();
    return command;
  };

  CLI::App* preparation = for_domain("prepare", "Print the changes that a domain's definition needs");
  add_preparation(*preparation, options->preparation);
  preparation->callback([=] { prepare(*options); });

  for_domain("add", "Tell the agent of a running domain, as libvirt's hook does at its start")->callback([=] {
    libvirt::add(options->name, call_agent);
  });

  for_leaving("depart", "Let virsh or another tool migrate or save a domain. `vm arrive` calls that off")
      ->callback([=] { libvirt::depart(options->name, call_agent, std::chrono::seconds(options->seconds)); });

  CLI::App* migrate = for_leaving("migrate", "Move a domain to another host, live");
  migrate->add_option("uri", options->target, "That host's libvirt, such as qemu+ssh://HOST/system")
      ->required();
  migrate->add_option("options", options->for_virsh, "After --, more options for virsh migrate");
  migrate->callback([=] { options->move("migrate", {"--live", "--desturi", options->target}); });

  CLI::App* save = for_leaving("save", "Save a domain to a file, for virsh restore");
  save->add_option("file", options->target, "The file")->required();
  save->add_option("options", options->for_virsh, "After --, more options for virsh save");
  save->callback([=] { options->move("save", {"--file", options->target}); });

  CLI::App* hook = group->add_subcommand("hook")->group("");
  const CLI::Option* operation = hook->add_option("operation")->required();
  hook->callback([=] {
    const std::string xml(std::istreambuf_iterator<char>(std::cin), {});
    std::cout << libvirt::hook(operation->as<std::string>(), xml, call_agent);
  });
});

}  // namespace
}  // namespace nearwire::cli
