#pragma once

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace nearwire::cli {

// Prints the warning that an agent's answer may have.
inline void show_warning(const nlohmann::json& answer) {
  if (const std::string warning = answer.is_object() ? answer.value("warning", "") : ""; !warning.empty())
    fmt::print(stderr, "nearwire: warning: {}\n", warning);
}

}  // namespace nearwire::cli
