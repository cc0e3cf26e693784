#include "larkspur/report.hpp"

#include <array>
#include <nlohmann/json.hpp>

namespace nearwire::larkspur {
namespace {

constexpr int kVersion = 1;

constexpr auto kSums = std::to_array<std::pair<const char*, uint64_t Report::*>>({
    {"requests", &Report::requests},
    {"failed_requests", &Report::failed_requests},
    {"retries", &Report::retries},
    {"calls", &Report::calls},
    {"local_calls", &Report::local_calls},
    {"failed_calls", &Report::failed_calls},
    {"bytes", &Report::bytes},
    {"wrong", &Report::wrong},
    {"errors", &Report::errors},
    {"reconnects", &Report::reconnects},
    {"retired", &Report::retired},
    {"connections", &Report::connections},
    {"in_flight", &Report::in_flight},
});

}  // namespace

Report& Report::operator+=(const Report& other) {
  for (const auto& [name, field] : kSums) this->*field += other.*field;
  latency += other.latency;
  oldest_ms = std::max(oldest_ms, other.oldest_ms);
  return *this;
}

void to_json(nlohmann::json& json, const Report& report) {
  json = {{"version", kVersion}, {"oldest_ms", report.oldest_ms}, {"latency_ns", report.latency}};
  for (const auto& [name, field] : kSums) json[name] = report.*field;
}

void from_json(const nlohmann::json& json, Report& report) {
  if (json.at("version") != kVersion) throw std::runtime_error("a Larkspur report has an unknown version");
  for (const auto& [name, field] : kSums) report.*field = json.value(name, uint64_t{0});
  report.oldest_ms = json.value("oldest_ms", uint64_t{0});
  json.at("latency_ns").get_to(report.latency);
}

}  // namespace nearwire::larkspur
