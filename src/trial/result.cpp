#include "trial/result.hpp"

#include <array>
#include <cmath>
#include <set>

namespace nearwire::trial {
namespace {

using nlohmann::json;

// A tail that is surely this much longer outweighs a saving.
constexpr double kLongerTail = 0.2;

// Student's t for an interval of 95%.
double t_for(size_t samples) {
  constexpr std::array kFromTwo{12.71, 4.30, 3.18, 2.78, 2.57, 2.45, 2.36, 2.31, 2.26};
  return samples - 2 < kFromTwo.size() ? kFromTwo.at(samples - 2)
                                       : 1.96 + 2.7 / static_cast<double>(samples - 1);
}

// One figure in each round, with Nearwire and without.
class Comparison {
 public:
  void add(double with, double without) {
    differences_.push_back(with - without);
    without_ += without;
  }

  // {"change", "uncertainty"} as shares of the figure without, or null if the rounds do not tell.
  [[nodiscard]] json summary() const {
    if (differences_.size() < 2 || without_ <= 0) return nullptr;
    const auto count = static_cast<double>(differences_.size());
    double mean = 0;
    double variance = 0;
    for (const double each : differences_) mean += each / count;
    for (const double each : differences_) variance += (each - mean) * (each - mean) / (count - 1);
    const double usual = without_ / count;
    return {{"without", usual},
            {"change", mean / usual},
            {"uncertainty", t_for(differences_.size()) * std::sqrt(variance / count) / usual}};
  }

 private:
  std::vector<double> differences_;
  double without_ = 0;
};

bool is_surely_over(const json& figure, double change) {
  return !figure.is_null() && figure["change"].get<double>() - figure["uncertainty"].get<double>() > change;
}

const char* verdict_on(const json& cpu, bool has_longer_tail) {
  if (is_surely_over(cpu, 0)) return "costs_more";
  if (has_longer_tail) return "longer_tail";
  return !cpu.is_null() && cpu["change"].get<double>() + cpu["uncertainty"].get<double>() < 0
             ? "keep"
             : "no_gain_shown";
}

Measures measures_of(const Turn& turn, const std::string& service) {
  const auto found = turn.services.find(service);
  return found != turn.services.end() ? found->second : Measures();
}

double bytes_of(const Turn& turn) {
  double bytes = 0;
  for (const auto& [name, service] : turn.services) bytes += service.bytes;
  return bytes;
}

// The cores that some services use, with Nearwire and without, for the traffic of each round's turn on TCP.
json cpu_of(const std::vector<Round>& rounds, const std::set<std::string>& services, bool has_agent) {
  Comparison cpu;
  double cores = 0;
  double library_cores = 0;
  double bytes = 0;
  double ring_bytes = 0;
  for (const Round& round : rounds) {
    const double hosts_scale = bytes_of(round.on_tcp) / bytes_of(round.on_rings);
    if (!std::isnormal(hosts_scale)) continue;
    double with = has_agent ? round.on_rings.agent_cores : 0;
    double without = 0;
    for (const std::string& name : services) {
      const Measures on = measures_of(round.on_rings, name);
      const Measures off = measures_of(round.on_tcp, name);
      // A service that only reads is taken to follow the others.
      with += on.cores * (on.bytes > 0 && off.bytes > 0 ? off.bytes / on.bytes : hosts_scale);
      without += off.cores - off.library_cores;
      cores += off.cores;
      library_cores += off.library_cores;
      bytes += on.bytes;
      ring_bytes += on.ring_bytes;
    }
    cpu.add(with, without);
  }
  return {{"cpu", cpu.summary()},
          {"library_share", cores > 0 ? library_cores / cores : 0},
          {"ring_share", bytes > 0 ? ring_bytes / bytes : 0}};
}

json reply_of(const std::vector<Round>& rounds, const std::string& service,
              std::optional<double> Measures::*which) {
  Comparison reply;
  for (const Round& round : rounds) {
    const std::optional<double> on = measures_of(round.on_rings, service).*which;
    const std::optional<double> off = measures_of(round.on_tcp, service).*which;
    if (on && off) reply.add(*on, *off);
  }
  return reply.summary();
}

}  // namespace

json result_of(const std::vector<Round>& rounds) {
  std::set<std::string> names;
  for (const Round& round : rounds) {
    for (const auto& [name, service] : round.on_tcp.services) names.insert(name);
  }
  json services = json::array();
  bool has_longer_tail = false;
  for (const std::string& name : names) {
    json& service = services.emplace_back(cpu_of(rounds, {name}, false));
    service["name"] = name;
    service["reply_p50"] = reply_of(rounds, name, &Measures::reply_p50);
    service["reply_p99"] = reply_of(rounds, name, &Measures::reply_p99);
    const bool is_longer = is_surely_over(service["reply_p99"], kLongerTail);
    service["verdict"] = verdict_on(service["cpu"], is_longer);
    has_longer_tail |= is_longer;
  }
  json host = cpu_of(rounds, names, true);
  host["verdict"] = verdict_on(host["cpu"], has_longer_tail);
  return {{"rounds", rounds.size()}, {"host", host}, {"services", services}};
}

}  // namespace nearwire::trial
