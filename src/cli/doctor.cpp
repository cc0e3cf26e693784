#include "doctor/doctor.hpp"

#include <iostream>

#include "cli/agent_options.hpp"
#include "cli/command.hpp"
#include "cli/table.hpp"

namespace nearwire::cli {
namespace {

using nlohmann::json;

std::string findings_text(const std::vector<doctor::Finding>& findings) {
  std::vector<Row> rows;
  for (const doctor::Finding& finding : findings) {
    rows.push_back({json(finding.outcome), finding.check, finding.detail});
    if (!finding.fix.empty()) rows.push_back({"", "", finding.fix});
  }
  return table_text(rows, "<<<");
}

const Command kDoctor([](CLI::App& nearwire) {
  CLI::App* command = nearwire.add_subcommand(
      "doctor", "Check the kernel, limits, privileges and configuration, and say how to fix each");
  const CLI::Option* as_json = command->add_flag("--json")->description("Print JSON");
  const auto config_file = std::make_shared<std::string>();
  command->add_option("--config", *config_file, "The agent's TOML file, if not the default one");
  const CLI::Option* inside =
      command->add_flag("--inside")
          ->description("Check this VM as a guest, even if it has nothing of one yet");
  command->callback([=, agents = AgentChoice(*command)] {
    const auto findings = doctor::examine(*config_file, agents.folders(), inside->count() > 0);
    const bool ok = std::ranges::count(findings, doctor::Outcome::kFailed, &doctor::Finding::outcome) == 0;
    const json report{{"ok", ok}, {"checks", findings}};
    std::cout << (*as_json ? json_text(report) : findings_text(findings));
    if (!ok) throw CLI::RuntimeError(1);
  });
});

}  // namespace
}  // namespace nearwire::cli
