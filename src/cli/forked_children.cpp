#include "cli/forked_children.hpp"

#include <fmt/format.h>

#include <map>
#include <sstream>

#include "agent/processes/process.hpp"
#include "agent/reports/causes.hpp"
#include "agent/reports/limited_guests.hpp"

namespace nearwire::cli {
namespace {

using agent::Cause;
using nlohmann::json;

// Its flags are the seventh field after its name.
bool has_only_forked(const agent::Process& process) {
  constexpr uint64_t kForkedWithNoExec = 0x40;
  const std::string stat = process.read("stat");
  std::istringstream fields(stat.substr(stat.rfind(')') + 1));
  std::string skipped;
  for (int field = 0; field < 6; ++field) fields >> skipped;
  uint64_t flags = 0;
  return fields >> flags && (flags & kForkedWithNoExec) != 0;
}

void set_reason(json& connection, std::string_view prefix, bool is_limited) {
  const agent::CauseText& text = text_of(is_limited ? Cause::kDescriptors : Cause::kLittleTraffic);
  connection["reason_code"] = text.code;
  connection["reason"] = fmt::format(
      "{}{}: {}", prefix, text.words,
      is_limited ? "its limit on open files is too low" : "a forked child, which has not called the agent");
}

}  // namespace

bool may_be_of_forked_child(const json& connection) {
  const auto code = connection.at("reason_code").get<std::string_view>();
  return code == text_of(Cause::kNotUnderNearwire).code ||
         (code == text_of(Cause::kDescriptors).code && connection.at("pid") == 0);
}

void explain_forked_children(json& connections) {
  std::map<std::string, json*, std::less<>> by_file;
  std::map<json, json*> peers;  // by the host and ends of the connection that each blames
  for (json& each : connections) {
    if (!may_be_of_forked_child(each)) continue;
    if (each.at("reason").get<std::string>().starts_with("peer: ")) {
      peers[{each.at("host"), each.at("remote"), each.at("local")}] = &each;
    } else {
      by_file[fmt::format("socket:[{}]", each.value("inode", 0U))] = &each;
    }
  }
  if (by_file.empty()) return;
  for (const agent::Numbered& entry : agent::all_processes()) {
    const agent::Process process(entry.number);
    const bool is_limited = agent::has_low_limit(entry.number);
    if (!is_limited && !has_only_forked(process)) continue;
    std::vector<json*> held;
    process.each_descriptor([&](int, std::string_view file) {
      if (const auto found = by_file.find(file); found != by_file.end()) held.push_back(found->second);
    });
    if (held.empty() || !has_guest_without_mailbox(process)) continue;
    for (json* each : held) {
      set_reason(*each, "", is_limited);
      (*each)["pid"] = entry.number;
      const auto peer = peers.find({each->at("host"), each->at("local"), each->at("remote")});
      if (peer != peers.end()) set_reason(*peer->second, "peer: ", is_limited);
    }
  }
}

}  // namespace nearwire::cli
