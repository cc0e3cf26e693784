#include <iostream>

#include "cli/command.hpp"
#include "control/client.hpp"
#include "control/places.hpp"

namespace nearwire::cli {
namespace {

struct Options {
  std::string state_folder = control::kMachineStateFolder;
  control::VmSpec vm;
  std::string to_host;
  bool crashed = false;

  [[nodiscard]] control::Client agent() const { return control::Client(state_folder); }
  [[nodiscard]] control::VmSpec spec() const {
    control::VmSpec spec = vm;
    if (!spec.netns.empty()) spec.netns = std::filesystem::absolute(spec.netns);
    return spec;
  }
};

CLI::App* add_hook(CLI::App& vm, const char* name, const char* description, Options& options) {
  CLI::App* hook = vm.add_subcommand(name, description);
  hook->add_option("name", options.vm.name, "The VM")->required();
  hook->add_option("--state-dir", options.state_folder, "The agent's state folder")
      ->envname("NEARWIRE_STATE_DIR")
      ->capture_default_str();
  return hook;
}

// Returns --netns, which the others need.
CLI::Option* add_description(CLI::App& hook, control::VmSpec& vm) {
  CLI::Option* netns = hook.add_option("--netns", vm.netns, "Its network namespace, such as /run/netns/NAME");
  netns->needs(hook.add_option("--address", vm.addresses, "Its IPv4 and IPv6 addresses")
                   ->delimiter(',')
                   ->needs(netns));
  hook.add_option("--tenant", vm.tenant, "Only VMs of one tenant are paired")->needs(netns);
  hook.add_option("--incarnation", vm.incarnation, "Kept through migrations, and higher after each restart")
      ->check(CLI::NonNegativeNumber)
      ->needs(netns);
  hook.add_option("--pid", vm.pid, "A process whose end means that the VM has crashed")
      ->check(CLI::PositiveNumber)
      ->needs(netns);
  return netns;
}

const Command kVm([](CLI::App& nearwire) {
  CLI::App* vm = nearwire.add_subcommand("vm", "Tell this host's agent of a VM's start, migration or end");
  vm->require_subcommand(1);
  const auto options = std::make_shared<Options>();

  CLI::App* add = add_hook(*vm, "add", "A VM has started here. Prints its incarnation", *options);
  add_description(*add, options->vm)->required();
  add->callback([options] { std::cout << options->agent().add(options->spec()) << '\n'; });

  CLI::App* depart =
      add_hook(*vm, "depart", "A VM is about to migrate. It may leave once this succeeds", *options);
  depart->add_option("--to", options->to_host, "The host it is going to");
  depart->callback([options] { options->agent().depart(options->vm.name, options->to_host); });

  CLI::App* arrive =
      add_hook(*vm, "arrive", "A VM has migrated here. With its name alone, it stays after all", *options);
  add_description(*arrive, options->vm);
  arrive->callback([options] { options->agent().arrive(options->spec()); });

  CLI::App* remove = add_hook(*vm, "remove", "A VM has stopped, or has finished leaving", *options);
  remove->add_flag("--crashed", options->crashed, "Reset its partners' connections, on every host");
  remove->callback([options] { options->agent().remove(options->vm.name, options->crashed); });
});

}  // namespace
}  // namespace nearwire::cli
