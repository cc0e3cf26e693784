#include "agent/daemon/records.hpp"

#include <sys/stat.h>

#include <chrono>

#include "agent/channels/lease.hpp"
#include "base/error.hpp"
#include "base/files.hpp"
#include "base/log.hpp"
#include "base/standstill.hpp"

namespace nearwire::agent {
namespace {

constexpr int kRecordsVersion = 1;
constexpr char kFileName[] = "state.json";

const std::string& boot_id() {
  static const std::string id = base::read_file("/proc/sys/kernel/random/boot_id");
  return id;
}

}  // namespace

std::string save_records(const Records& records, const std::filesystem::path& state_folder,
                         base::BackgroundWriter& disk) {
  nlohmann::json document = records;
  document["version"] = kRecordsVersion;
  document["boot"] = boot_id();
  document["saved"] = std::chrono::steady_clock::now().time_since_epoch().count();
  std::string text = document.dump();
  disk.replace_padded_file(state_folder / kFileName, text, S_IRUSR | S_IWUSR);
  return text;
}

std::function<void()> outcome_of_saving(const std::filesystem::path& state_folder,
                                        const base::BackgroundWriter& disk) {
  constexpr std::chrono::milliseconds kLongestStall{250};
  return disk.outcome(state_folder / kFileName, kLongestStall);
}

Records load_records(const std::string& supervisors_copy, const std::filesystem::path& state_folder) {
  auto folders_copy = base::try_without_stalling(
      [file = state_folder / kFileName] { return exists(file) ? base::read_file(file) : ""; });
  // A stalled disk is awaited only if it has the only copy.
  const bool takes_both = supervisors_copy.empty() || base::is_ready(folders_copy);
  Records newest;
  int64_t newest_saved = 0;
  for (const std::string& text : {supervisors_copy, takes_both ? folders_copy.get() : ""}) {
    if (text.empty()) continue;
    try {
      const auto document = nlohmann::json::parse(text);
      if (document.at("version") != kRecordsVersion) base::fail("it is from another version");
      if (document.at("boot") != boot_id()) base::fail("it is from before the machine started");
      if (document.at("saved") < newest_saved) continue;
      newest = document.get<Records>();
      newest_saved = document.at("saved");
    } catch (const std::exception& error) {
      log::warning("state_ignored", {{"error", error.what()}});
    }
  }
  if (newest.lease_key.empty()) newest.lease_key = LeaseSigner::make_key();
  return newest;
}

}  // namespace nearwire::agent
