// Structured logs: one JSON object a line on standard error.
//
// After `start`, a thread of the log's own does the writing, so that a reader that stalls holds up nobody.
// Up to 1,024 lines wait for it. Past that the oldest are dropped, and a later line says how many.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace nearwire::log {

// `level` is debug, info, warning or error.
void start(const std::string& host, const std::string& level);
// Gives the lines that wait half a second to be written. Call it before the process ends.
void flush();

void debug(const char* event, const nlohmann::json& fields = {});
void info(const char* event, const nlohmann::json& fields = {});
void warning(const char* event, const nlohmann::json& fields = {});
void error(const char* event, const nlohmann::json& fields = {});

}  // namespace nearwire::log
