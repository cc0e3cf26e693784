// Structured logs: one JSON object a line on standard error.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace nearwire::log {

// `level` is debug, info, warning or error.
void start(const std::string& host, const std::string& level);

void debug(const char* event, const nlohmann::json& fields = {});
void info(const char* event, const nlohmann::json& fields = {});
void warning(const char* event, const nlohmann::json& fields = {});
void error(const char* event, const nlohmann::json& fields = {});

}  // namespace nearwire::log
