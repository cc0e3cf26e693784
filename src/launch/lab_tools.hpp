// The commands that a separate program, nearwire-lab, provides. It comes in a package of its own.
#pragma once

#include <algorithm>
#include <array>
#include <string_view>

namespace nearwire::launch {

struct LabCommand {
  std::string_view name;
  std::string_view purpose;
};

inline constexpr std::array kLabCommands{
    LabCommand{"lab", "Play hosts, VMs, migrations and faults on this machine"},
    LabCommand{"bench", "Measure Nearwire against plain TCP"},
    LabCommand{"demo", "Show what Nearwire saves"},
};

inline bool is_lab_command(std::string_view word) {
  return std::ranges::find(kLabCommands, word, &LabCommand::name) != kLabCommands.end();
}

}  // namespace nearwire::launch
