#include "chaos/timeline.hpp"

#include <fcntl.h>

#include <algorithm>
#include <array>
#include <sstream>

#include "base/error.hpp"
#include "base/files.hpp"

namespace nearwire::chaos {
namespace {

using nlohmann::json;

constexpr std::array kNames{
    "migration",    "broken-migration", "pause",       "vm-crash",   "host-crash", "vm-stop",  "vm-start",
    "program-kill", "agent-kill",       "agent-pause", "partition",  "loss",       "queue",    "split",
    "agent-cut",    "clock-step",       "log-stall",   "disk-stall", "full-disk",  "vm-stall", "memory-limit",
    "rlimits",      "late-announcement"};

Fault parse_fault(const json& line) {
  const std::string name = line.at("fault");
  const auto* const found = std::ranges::find(kNames, name);
  if (found == kNames.end()) base::fail("'{}' is not one of {}", name, fmt::join(kNames, ", "));
  Fault fault;
  fault.kind = static_cast<FaultKind>(found - kNames.begin());
  fault.during = {line.at("begin"), line.at("end")};
  for (const json& address : line.at("addresses")) fault.addresses.push_back(parse_address(address));
  for (const json& address : line.value("others", json::array()))
    fault.others.push_back(parse_address(address));
  fault.at = line.value("at", fault.during.begin);
  fault.port = line.value("port", 0U);
  fault.note = line.value("note", "");
  if (line.contains("queue")) fault.queue = line["queue"].get<QueueLog>();
  return fault;
}

void accumulate(Figures& sums, const json& figures) {
  for (const auto& [name, value] : figures.items()) sums[name] += value.get<int64_t>();
}

void take_line(Timeline& timeline, const json& line) {
  if (line.contains("fault")) {
    timeline.faults.push_back(parse_fault(line));
  } else if (line.contains("census")) {
    accumulate(line["census"] == "start" ? timeline.at_start : timeline.at_end, line.at("figures"));
  } else if (line.contains("placed")) {
    const json& place = line["placed"];
    timeline.places[parse_address(place.at("address"))][place.at("at")] = place.at("host");
  } else if (line.contains("granted")) {
    const json& sample = line["granted"];
    timeline.granted[sample.at("host")][sample.at("at")] =
        sample.at("bytes").get<double>() / std::max(sample.at("budget").get<double>(), 1.0);
  } else if (line.contains("unanswered")) {
    const json& left = line["unanswered"];
    timeline.unanswered.push_back(
        {left.at("address"), left.at("requests"), left.at("oldest_ms"), left.at("waiting_for")});
  } else if (line.contains("larkspur")) {
    accumulate(timeline.larkspur, line["larkspur"]);
  } else if (line.contains("observed")) {
    for (const auto& [name, value] : line["observed"].items()) {
      timeline.observed[name] = std::max(timeline.observed[name], value.get<int64_t>());
    }
  } else if (line.contains("socket")) {
    const json& socket = line["socket"];
    timeline.sockets[{parse_endpoint(socket.at("local")), parse_endpoint(socket.at("remote"))}].push_back(
        {socket.at("at"), socket.at("unread"), socket.at("unacked"), socket.at("retry")});
  } else if (line.contains("memory")) {
    timeline.memory.emplace_back(line["memory"].at("peak"), line["memory"].at("budget"));
  } else if (line.contains("trouble")) {
    timeline.troubles.push_back(line["trouble"]);
  } else {
    timeline.finish = std::max(timeline.finish, line.at("finish").get<Time>());
  }
}

}  // namespace

const char* name_of(FaultKind kind) {
  return kNames.at(static_cast<size_t>(kind));
}

bool Fault::hits(uint32_t address) const {
  return std::ranges::find(addresses, address) != addresses.end();
}

bool Fault::parts(uint32_t one, uint32_t other) const {
  if (kind != FaultKind::kPartition || hits(one) == hits(other)) return false;
  return others.empty() || std::ranges::count(others, hits(one) ? other : one) != 0;
}

void Timeline::read(const std::filesystem::path& path) {
  std::istringstream text(base::read_file(path));
  int number = 1;
  for (std::string line; std::getline(text, line); ++number) {
    try {
      take_line(*this, json::parse(line));
    } catch (const std::exception& error) {
      base::fail("{}:{}: {}", path.string(), number, error.what());
    }
  }
  std::ranges::stable_sort(faults, {}, [](const Fault& fault) { return fault.during.begin; });
}

TimelineWriter::TimelineWriter(const std::filesystem::path& path)
    : file_(base::open_file(path, O_WRONLY | O_CREAT | O_EXCL | O_APPEND)) {}

void TimelineWriter::add(const Fault& fault) {
  json line{{"fault", name_of(fault.kind)},
            {"begin", fault.during.begin},
            {"end", fault.during.end},
            {"addresses", json::array()},
            {"note", fault.note}};
  for (const uint32_t address : fault.addresses) line["addresses"].push_back(to_string(address));
  if (fault.at != 0) line["at"] = fault.at;
  if (fault.port != 0) line["port"] = fault.port;
  if (fault.queue) line["queue"] = *fault.queue;
  add(line);
}

void TimelineWriter::add(const json& line) {
  const std::string text = line.dump(-1, ' ', false, json::error_handler_t::replace) + '\n';
  base::check(write(file_.get(), text.data(), text.size()), "cannot write the timeline");
}

void TimelineWriter::place(uint32_t address, int host) {
  add(json{{"placed", {{"address", to_string(address)}, {"host", host}, {"at", now()}}}});
}

void TimelineWriter::trouble(const std::string& what) {
  add(json{{"trouble", what}, {"at", now()}});
}

}  // namespace nearwire::chaos
