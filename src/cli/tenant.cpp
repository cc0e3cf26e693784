#include <fmt/format.h>

#include <iostream>

#include "cli/command.hpp"
#include "cli/table.hpp"
#include "control/client.hpp"
#include "control/places.hpp"

namespace nearwire::cli {
namespace {

using nlohmann::json;

struct Options {
  std::string state_folder = control::kMachineStateFolder;
  std::string subject;
  std::string tenant;
  bool as_json = false;

  [[nodiscard]] control::Client agent() const { return control::Client(state_folder); }
};

void list_tenants(const Options& options) {
  json declarations = options.agent().call("tenants");
  std::vector<Row> rows{{"SUBJECT", "TENANT"}};
  for (json& each : declarations) {
    each.erase("serial");
    const std::string tenant = each.at("tenant");
    const std::string shown = tenant.empty() ? "-" : tenant;
    rows.push_back({each.at("subject"), each.at("holds") ? shown : fmt::format("unknown (was {})", shown)});
  }
  std::cout << (options.as_json ? declarations.dump(2) + '\n' : table_text(rows, "<<"));
}

const Command kTenant([](CLI::App& nearwire) {
  constexpr const char* kSubjects = "vm/NAME, container/NAME, id/ID or host";
  CLI::App* group = nearwire.add_subcommand("tenant", "Declare the tenants of VMs that start on this host");
  group->require_subcommand(1);
  const auto options = std::make_shared<Options>();
  const auto add = [&](const char* name, const char* description, std::function<void()> action) {
    CLI::App* command = group->add_subcommand(name, description)->callback(std::move(action));
    command->add_option("--state-dir", options->state_folder, "The agent's state folder")
        ->envname("NEARWIRE_STATE_DIR")
        ->capture_default_str();
    return command;
  };
  add("list", "Show the declarations", [options] {
    list_tenants(*options);
  })->add_flag("--json", options->as_json, "Print JSON");
  CLI::App* set = add("set", "Give a VM a tenant from its next start on", [options] {
    options->agent().call("set_tenant", {{"subject", options->subject}, {"tenant", options->tenant}});
  });
  set->add_option("subject", options->subject, kSubjects)->required();
  set->add_option("tenant", options->tenant, "Its tenant")->required();
  add("unset", "Take a declaration back",
      [options] {
        options->agent().call("unset_tenant", {{"subject", options->subject}});
      })
      ->add_option("subject", options->subject, kSubjects)
      ->required();
});

}  // namespace
}  // namespace nearwire::cli
