#include "base/log.hpp"

#include <spdlog/async.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <atomic>
#include <thread>

namespace nearwire::log {
namespace {

constexpr size_t kMostWaitingLines = 1024;
constexpr std::chrono::milliseconds kLongestFlush{500};

// Never destroyed, since that would wait for its thread, which may be stuck in a write.
std::shared_ptr<spdlog::details::thread_pool>& writer = *new std::shared_ptr<spdlog::details::thread_pool>;
std::atomic<size_t> reported_drops;

// Never destroyed either, unlike spdlog's own registry: a detached thread may log while the process exits.
std::shared_ptr<spdlog::logger>& logger() {
  static auto& kept = *new std::shared_ptr<spdlog::logger>(spdlog::default_logger());
  return kept;
}

std::string text_of(const nlohmann::json& value) {
  return value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

void write(spdlog::level::level_enum level, const char* event, const nlohmann::json& fields) {
  if (!logger()->should_log(level)) return;
  if (writer && writer->queue_size() < kMostWaitingLines / 2) {
    const size_t drops = writer->overrun_counter();
    if (const size_t before = reported_drops.exchange(drops); drops > before)
      logger()->warn(R"("event":"log_lines_dropped","lines":{}}})", drops - before);
  }
  logger()->log(level, R"("event":"{}"{})", event, fields.empty() ? "}" : "," + text_of(fields).substr(1));
}

}  // namespace

void start(const std::string& host, const std::string& level) {
  writer = std::make_shared<spdlog::details::thread_pool>(kMostWaitingLines, 1);
  spdlog::set_default_logger(
      std::make_shared<spdlog::async_logger>(text_of(host), std::make_shared<spdlog::sinks::stderr_sink_mt>(),
                                             writer, spdlog::async_overflow_policy::overrun_oldest));
  spdlog::set_pattern(R"({"time":"%Y-%m-%dT%H:%M:%S.%fZ","level":"%l","host":%n,%v)",
                      spdlog::pattern_time_type::utc);
  spdlog::set_level(spdlog::level::from_str(level));
  logger() = spdlog::default_logger();
}

void flush() {
  if (!writer) return;
  // This only queues a request. But once the thread has taken that, it has written every line before it.
  logger()->flush();
  const auto deadline = std::chrono::steady_clock::now() + kLongestFlush;
  while (writer->queue_size() > 0 && std::chrono::steady_clock::now() < deadline)
    std::this_thread::sleep_for(std::chrono::microseconds(200));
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
