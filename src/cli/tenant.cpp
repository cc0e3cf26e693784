#include <fmt/format.h>

#include <algorithm>
#include <iostream>

#include "base/error.hpp"
#include "cli/command.hpp"
#include "cli/table.hpp"
#include "cli/warning.hpp"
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

// A subject that no VM can match would leave the VM that was meant in its default tenant.
void check_spelling(const std::string& subject) {
  constexpr size_t kShortIdSize = 12;  // as the engines list them
  const std::string name = subject.substr(subject.find('/') + 1);
  if (name.starts_with(' ') || name.ends_with(' '))
    base::fail("the name in '{}' has a space at one end", subject);
  if (subject.starts_with("container//")) base::fail("give the container's name without the / before it");
  if (subject.starts_with("id/") && name.size() == kShortIdSize &&
      name.find_first_not_of("0123456789abcdef") == std::string::npos)
    base::fail("{} is a shortened id: give all 64 digits, which `ps --no-trunc` of its engine shows", name);
}

void set_tenant(const Options& options) {
  check_spelling(options.subject);
  show_warning(
      options.agent().call("set_tenant", {{"subject", options.subject}, {"tenant", options.tenant}}));
}

void unset_tenant(const Options& options) {
  const json before = options.agent().call("tenants");
  options.agent().call("unset_tenant", {{"subject", options.subject}});
  if (std::ranges::none_of(before, [&](const json& each) { return each.at("subject") == options.subject; }))
    fmt::print(stderr, "nearwire: warning: {} had no declaration: see nearwire tenant list\n",
               options.subject);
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
  CLI::App* set =
      add("set", "Give a VM a tenant from its next start on", [options] { set_tenant(*options); });
  set->add_option("subject", options->subject, kSubjects)->required();
  set->add_option("tenant", options->tenant, "Its tenant")->required();
  add("unset", "Take a declaration back", [options] { unset_tenant(*options); })
      ->add_option("subject", options->subject, kSubjects)
      ->required();
});

}  // namespace
}  // namespace nearwire::cli
