// What a trial's turns show. journal/trial.md describes the result's fields.
#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <vector>

namespace nearwire::trial {

// One service in one turn. Bytes are a second's.
struct Measures {
  double cores = 0;
  double library_cores = 0;  // on TCP only
  double bytes = 0;          // that it has written
  double ring_bytes = 0;     // a part of those
  std::optional<double> reply_p50;
  std::optional<double> reply_p99;
};

struct Turn {
  std::map<std::string, Measures> services;
  double agent_cores = 0;
};

// Two neighbouring turns.
struct Round {
  Turn on_rings;
  Turn on_tcp;
};

// For two rounds or more.
nlohmann::json result_of(const std::vector<Round>& rounds);

}  // namespace nearwire::trial
