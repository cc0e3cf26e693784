#include <iostream>

#include "base/error.hpp"
#include "cli/agent_options.hpp"
#include "cli/command.hpp"
#include "cli/table.hpp"
#include "control/client.hpp"
#include "control/status.hpp"
#include "sockets/flow.hpp"
#include "sockets/namespaces.hpp"

namespace nearwire::cli {
namespace {

using nlohmann::json;

// Takes 10.0.0.1, 10.0.0.1/24 or [fd00::1].
std::string without_prefix(const std::string& text) {
  const size_t slash = text.find('/');
  std::string bare = text.substr(0, slash);
  if (bare.starts_with('[') && bare.ends_with(']')) bare = bare.substr(1, bare.size() - 2);
  const auto address = sockets::Address::parse(bare);
  unsigned bits = 0;
  if (slash != std::string::npos &&
      (!CLI::detail::lexical_cast(text.substr(slash + 1), bits) || bits > 8 * address.raw_size())) {
    base::fail("'{}' does not end in a prefix length such as /24", text);
  }
  return address.text();
}

// Fills in the namespace's addresses if none were given. A given address that the namespace lacks gets only a
// warning, since a VM may be registered before its links are up.
void settle_addresses(control::VmSpec& vm) {
  for (std::string& address : vm.addresses) address = without_prefix(address);
  const base::Descriptor netns = sockets::open_netns(vm.netns);
  if (vm.addresses.empty()) vm.addresses = sockets::addresses_of_netns(netns.get());
  if (vm.addresses.empty()) base::fail("{} has no address yet: give its addresses with --address", vm.netns);
  const auto present = sockets::addresses_of_netns(netns.get(), sockets::Reach::kAny);
  for (const std::string& address : vm.addresses) {
    if (std::ranges::count(present, address) > 0) continue;
    fmt::print(stderr, "nearwire: warning: {} does not have the address {}. It has: {}\n", vm.netns, address,
               present.empty() ? "none" : fmt::format("{}", fmt::join(present, ", ")));
  }
}

json list_vms(const std::vector<std::filesystem::path>& folders) {
  json all = json::array();
  const json status = control::combined_status(folders);
  for (const json& host : status.at("hosts")) {
    if (host.contains("error")) fmt::print(stderr, "nearwire: {}\n", host.at("error").get<std::string>());
    for (json vm : host.value("vms", json::array())) {
      vm["host"] = host.at("host");
      all.push_back(std::move(vm));
    }
  }
  return all;
}

std::string vms_text(const json& vms) {
  std::vector<Row> rows{{"NAME", "HOST", "STATE", "TENANT", "PROCESSES", "ADDRESSES", "NAMESPACE"}};
  for (const json& vm : vms) {
    const std::string tenant = vm.at("tenant");
    rows.push_back({vm.at("name"), vm.at("host"), vm.at("state"), tenant.empty() ? "-" : tenant,
                    vm.at("processes").dump(),
                    fmt::format("{}", fmt::join(vm.at("addresses").get<std::vector<std::string>>(), ",")),
                    vm.at("netns")});
  }
  return table_text(rows, "<<<<><<");
}

void add_listing(CLI::App& vm) {
  CLI::App* list = vm.add_subcommand("list", "Show the registered VMs");
  const CLI::Option* as_json = list->add_flag("--json")->description("Print JSON");
  list->callback([=, agents = AgentChoice(*list)] {
    const json vms = list_vms(agents.folders());
    std::cout << (*as_json ? vms.dump(2) + '\n' : vms_text(vms));
  });
}

// As a rule a script's variable was not set.
std::string refuse_empty(const std::string& word) {
  return word.empty() ? "it is empty" : "";
}

struct Options {
  std::string state_folder = control::kMachineStateFolder;
  control::VmSpec vm;
  std::string to_host;
  bool crashed = false;

  [[nodiscard]] control::Client agent() const { return control::Client(state_folder); }
  [[nodiscard]] json request(const CLI::App& hook) const {
    if (vm.netns.empty()) return vm;
    control::VmSpec spec = vm;
    spec.netns = std::filesystem::absolute(spec.netns);
    settle_addresses(spec);
    json request = spec;
    request["keeps_tenant"] = hook.count("--tenant") == 0;
    // A path such as /proc/self/ns/net means something else to the agent.
    request["netns_cookie"] = sockets::cookie_of_netns(sockets::open_netns(spec.netns).get());
    return request;
  }
};

CLI::App* add_hook(CLI::App& vm, const char* name, const char* description, Options& options) {
  CLI::App* hook = vm.add_subcommand(name, description);
  hook->add_option("name", options.vm.name, "The VM")->required()->check(refuse_empty);
  hook->add_option("--state-dir", options.state_folder, "The agent's state folder")
      ->envname("NEARWIRE_STATE_DIR")
      ->check(refuse_empty)
      ->capture_default_str();
  return hook;
}

// Adds the options that describe a VM. Returns --netns, without which the others are refused.
CLI::Option* add_description(CLI::App& hook, control::VmSpec& vm) {
  CLI::Option* netns = hook.add_option("--netns", vm.netns, "Its network namespace, such as /run/netns/NAME");
  netns->check(refuse_empty);
  hook.add_option("--address", vm.addresses, "Its IPv4 and IPv6 addresses (default: those of its links)")
      ->delimiter(',')
      ->needs(netns);
  hook.add_option("--tenant", vm.tenant, "Only VMs of one tenant are paired (default: the one that it has)")
      ->needs(netns);
  hook.add_option("--incarnation", vm.incarnation, "Kept through migrations, and higher after each restart")
      ->check(CLI::NonNegativeNumber)
      ->needs(netns);
  hook.add_option("--pid", vm.pid, "A process whose end means that the VM has crashed")
      ->check(CLI::PositiveNumber)
      ->needs(netns);
  return netns;
}

const Command kVm([](CLI::App& nearwire) {
  CLI::App* vm =
      nearwire.add_subcommand("vm", "List VMs, or tell the agent of one's start, migration or end");
  vm->require_subcommand(1);
  const auto options = std::make_shared<Options>();

  add_listing(*vm);

  CLI::App* add = add_hook(*vm, "add", "A VM has started here. Prints its incarnation", *options);
  add_description(*add, options->vm)->required();
  add->callback(
      [=] { std::cout << options->agent().call("add", options->request(*add)).at("incarnation") << '\n'; });

  CLI::App* depart =
      add_hook(*vm, "depart", "A VM is about to migrate. It may leave once this succeeds", *options);
  depart->add_option("--to", options->to_host, "The host it is going to");
  depart->callback([options] { options->agent().depart(options->vm.name, options->to_host); });

  CLI::App* arrive =
      add_hook(*vm, "arrive", "A VM has migrated here. With its name alone, it stays after all", *options);
  add_description(*arrive, options->vm);
  arrive->callback([=] { options->agent().call("arrive", options->request(*arrive)); });

  CLI::App* remove = add_hook(*vm, "remove", "A VM has stopped, or has finished leaving", *options);
  remove->add_flag("--crashed", options->crashed, "Reset its partners' connections, on every host");
  remove->callback([options] { options->agent().remove(options->vm.name, options->crashed); });
});

}  // namespace
}  // namespace nearwire::cli
