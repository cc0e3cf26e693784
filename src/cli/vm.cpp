#include <iostream>

#include "base/error.hpp"
#include "cli/agent_options.hpp"
#include "cli/command.hpp"
#include "cli/far_agent.hpp"
#include "cli/qemu_moves.hpp"
#include "cli/table.hpp"
#include "cli/warning.hpp"
#include "control/checkpoint.hpp"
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
    rows.push_back(
        {vm.at("name"), vm.at("host"), vm.at("state"), tenant.empty() ? "-" : tenant,
         vm.at("processes").dump(),
         fmt::format("{}", fmt::join(vm.at("addresses").get<std::vector<std::string>>(), ",")),
         vm.value("netns", "").empty() ? "QEMU " + vm.at("pid").dump() : vm.at("netns").get<std::string>()});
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
  std::string images;
  std::string qemu;
  std::string uri;
  std::string via;
  std::string file;
  std::string target_folder = control::kMachineStateFolder;
  int64_t seconds = control::kUsualMove.count();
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

json add_vm(const Options& options, const CLI::App& hook) {
  if (!options.vm.netns.empty()) return options.agent().call("add", options.request(hook));
  if (options.qemu.empty()) throw CLI::RequiredError("--netns");
  json request = options.vm;
  for (json& address : request.at("addresses")) address = without_prefix(address);
  request["qemu"] = std::filesystem::absolute(options.qemu);
  request["keeps_tenant"] = hook.count("--tenant") == 0;
  return agent_at(options.state_folder)("add", request);
}

void depart_vm(const Options& options) {
  const json vm{{"name", options.vm.name}, {"to", options.to_host}};
  if (!options.images.empty()) {
    const std::chrono::seconds limit(options.seconds);
    return control::expect_detached(
        control::prepare_checkpoint(options.agent(), vm, options.images, limit).still_tied);
  }
  if (const json departure = options.agent().call("depart", vm); departure.contains("regions"))
    return fmt::print("{}\n", departure.dump());
  try {
    options.agent().call("detach", vm);
  } catch (const std::runtime_error&) {
    // The VM has departed, which is all that a hypervisor needs.
  }
}

void arrive_vm(const Options& options, json request) {
  if (!options.images.empty()) {
    const auto saved = control::Checkpoint::read(options.images);
    if (!saved) base::fail("`nearwire vm depart --images` has written nothing in {}", options.images);
    control::note_restore(*saved, options.images, request.at("netns").get<std::string>());
    if (options.vm.incarnation == 0) request["incarnation"] = saved->incarnation;
    request["had_no_tenant"] = saved->tenant.empty();
    if (saved->has_tenant && request.value("keeps_tenant", false))
      request.update({{"tenant", saved->tenant}, {"keeps_tenant", false}, {"tenant_is_checkpoints", true}});
  }
  show_warning(options.agent().call("arrive", request));
}

CLI::App* add_hook(CLI::App& vm, const char* name, const char* description, Options& options) {
  CLI::App* hook = vm.add_subcommand(name, description);
  hook->add_option("name", options.vm.name, "The VM")->required()->check(refuse_empty);
  hook->add_option("--state-dir", options.state_folder, "The agent's state folder")
      ->envname("NEARWIRE_STATE_DIR")
      ->check(refuse_empty)
      ->capture_default_str();
  return hook;
}

CLI::Option* add_namespace(CLI::App& hook, control::VmSpec& vm) {
  return hook.add_option("--netns", vm.netns, "Its network namespace, such as /run/netns/NAME")
      ->check(refuse_empty);
}

std::vector<CLI::Option*> add_description(CLI::App& hook, control::VmSpec& vm) {
  return {
      hook.add_option("--address", vm.addresses, "Its IPv4 and IPv6 addresses (default: those of its links)")
          ->delimiter(','),
      hook.add_option("--tenant", vm.tenant,
                      "Only VMs of one tenant are paired. An arrival needs it, as '' if the VM has none"),
      hook.add_option("--incarnation", vm.incarnation,
                      "Kept through migrations, and higher after each restart")
          ->check(CLI::NonNegativeNumber),
      hook.add_option("--pid", vm.pid, "A process whose end means that the VM has crashed")
          ->check(CLI::PositiveNumber)};
}

CLI::Option* add_monitor(CLI::App& hook, Options& options, const char* description) {
  return hook.add_option("--qemu", options.qemu, description)->type_name("SOCKET")->check(refuse_empty);
}

CLI::Option* add_time_limit(CLI::App& hook, Options& options) {
  return hook.add_option("--within", options.seconds, "The seconds that its partners wait for its restore")
      ->check(CLI::Range(int64_t{1}, control::kLongestMove.count()))
      ->capture_default_str();
}

void add_qemu_moves(CLI::App& vm, const std::shared_ptr<Options>& options) {
  using std::filesystem::absolute;
  constexpr const char* kNextQemu = "The QMP socket of its next QEMU, which was started with -incoming defer";

  CLI::App* migrate = add_hook(vm, "migrate", "Move a VM under QEMU to another host, live", *options);
  add_monitor(*migrate, *options, kNextQemu)->required();
  migrate->add_option("--uri", options->uri, "Where that QEMU is to listen, such as tcp:10.0.0.2:4444")
      ->required()
      ->check(refuse_empty);
  migrate->add_option("--via", options->via, "What runs a command on that host, such as 'ssh root@HOST'");
  migrate->add_option("--to-state-dir", options->target_folder, "The state folder of that host's agent")
      ->capture_default_str();
  migrate->callback([&with = *options] {
    migrate_vm(with.vm.name, agent_at(with.state_folder), agent_at(with.target_folder, with.via),
               with.via.empty() ? absolute(with.qemu).native() : with.qemu, with.uri);
  });
  vm.add_subcommand("relay")->group("")->callback(FarAgent::relay);

  CLI::App* save = add_hook(vm, "save", "Save a VM under QEMU to a file, and end its QEMU", *options);
  save->add_option("file", options->file, "The file. FILE.nearwire is written too")->required();
  add_time_limit(*save, *options);
  save->callback([&with = *options] {
    save_vm(with.vm.name, agent_at(with.state_folder), absolute(with.file),
            std::chrono::seconds(with.seconds));
  });

  CLI::App* restore = add_hook(vm, "restore", "Run a saved VM again, on any host", *options);
  restore->add_option("file", options->file, "The file that `vm save` has written")->required();
  add_monitor(*restore, *options, kNextQemu)->required();
  restore->callback([&with = *options] {
    restore_vm(with.vm.name, agent_at(with.state_folder), absolute(with.qemu), absolute(with.file));
  });

  CLI::App* expect = add_hook(
      vm, "expect", "Another tool will migrate a VM to this QEMU. Reads what `vm depart` printed", *options);
  add_monitor(*expect, *options, kNextQemu)->required();
  expect->callback([&with = *options] {
    const json departure = json::parse(std::cin, nullptr, false);
    if (!departure.is_object()) base::fail("the standard input is not what `nearwire vm depart` prints");
    agent_at(with.state_folder)(
        "expect", {{"name", with.vm.name}, {"qemu", absolute(with.qemu)}, {"departure", departure}});
  });
}

const Command kVm([](CLI::App& nearwire) {
  CLI::App* vm =
      nearwire.add_subcommand("vm", "List VMs, or tell the agent of one's start, migration or end");
  vm->require_subcommand(1);
  const auto options = std::make_shared<Options>();

  add_listing(*vm);

  CLI::App* add = add_hook(*vm, "add", "A VM has started here. Prints its incarnation", *options);
  add_monitor(*add, *options, "In place of --netns, a QMP socket that is Nearwire's alone (experimental)")
      ->excludes(add_namespace(*add, options->vm));
  add_description(*add, options->vm);
  add->get_option("--qemu")->needs("--address")->excludes("--pid");
  add->callback([=] {
    const json added = add_vm(*options, *add);
    show_warning(added);
    std::cout << added.at("incarnation") << '\n';
  });

  CLI::App* depart =
      add_hook(*vm, "depart", "A VM is about to migrate. It may leave once this succeeds", *options);
  depart->add_option("--to", options->to_host, "The host it is going to");
  CLI::Option* images =
      depart->add_option("--images", options->images, "The folder that CRIU will dump it into")
          ->check(refuse_empty);
  add_time_limit(*depart, *options)->needs(images);
  depart->callback([options] { depart_vm(*options); });

  CLI::App* arrive =
      add_hook(*vm, "arrive", "A VM has migrated here. With its name alone, it stays after all", *options);
  CLI::Option* netns = add_namespace(*arrive, options->vm);
  for (CLI::Option* option : add_description(*arrive, options->vm)) option->needs(netns);
  arrive->add_option("--images", options->images, "The folder that CRIU has restored it from")
      ->check(refuse_empty)
      ->needs(netns);
  arrive->callback([=] { arrive_vm(*options, options->request(*arrive)); });

  CLI::App* remove = add_hook(*vm, "remove", "A VM has stopped, or has finished leaving", *options);
  remove->add_flag("--crashed", options->crashed, "Reset its partners' connections, on every host");
  remove->callback([options] { options->agent().remove(options->vm.name, options->crashed); });

  add_qemu_moves(*vm, options);
});

}  // namespace
}  // namespace nearwire::cli
