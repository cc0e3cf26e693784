#include "base/log.hpp"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

namespace nearwire::log {
namespace {

std::string text_of(const nlohmann::json& value) {
  return value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

void write(spdlog::level::level_enum level, const char* event, const nlohmann::json& fields) {
  if (!spdlog::should_log(level)) return;
  spdlog::log(level, R"("event":"{}"{})", event, fields.empty() ? "}" : "," + text_of(fields).substr(1));
}

}  // namespace

void start(const std::string& host, const std::string& level) {
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>(text_of(host), std::make_shared<spdlog::sinks::stderr_sink_mt>()));
  spdlog::set_pattern(R"({"time":"%Y-%m-%dT%H:%M:%S.%fZ","level":"%l","host":%n,%v)",
                      spdlog::pattern_time_type::utc);
  spdlog::set_level(spdlog::level::from_str(level));
}

void debug(const char* event, const nlohmann::json& fields) {
  write(spdlog::level::debug, event, fields);
}

void info(const char* event, const nlohmann::json& fields) {
  write(spdlog::level::info, event, fields);
}

void warning(const char* event, const nlohmann::json& fields) {
  write(spdlog::level::warn, event, fields);
}

void error(const char* event, const nlohmann::json& fields) {
  write(spdlog::level::err, event, fields);
}

}  // namespace nearwire::log
