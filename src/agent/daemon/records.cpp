#include "agent/daemon/records.hpp"

#include <sys/stat.h>

#include <chrono>

#include "agent/channels/lease.hpp"
#include "agent/fleet/message.hpp"
#include "base/error.hpp"
#include "base/files.hpp"
#include "base/log.hpp"
#include "base/standstill.hpp"
#include "sockets/namespaces.hpp"

namespace nearwire::agent {
namespace {

constexpr int kRecordsVersion = 1;
constexpr char kFileName[] = "state.json";
constexpr char kSpareFolder[] = "/run/nearwire/spare";

const std::string& boot_id() {
  static const std::string id = base::read_file("/proc/sys/kernel/random/boot_id");
  return id;
}

// A machine may have several hosts, each of which is a network namespace.
std::filesystem::path spare_of(const std::filesystem::path& state_folder) {
  static const uint64_t host = sockets::cookie_of_netns(sockets::open_netns("/proc/self/ns/net").get());
  return fmt::format("{}/{}-{:016x}.json", kSpareFolder, host,
                     fleet::hash_of((state_folder / kFileName).lexically_normal().native()));
}

std::string read_if_there(const std::filesystem::path& file) {
  return exists(file) ? base::read_file(file) : "";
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

std::function<void()> make_lasting(std::string text, const std::filesystem::path& state_folder,
                                   const base::BackgroundWriter& disk) {
  constexpr std::chrono::milliseconds kLongestStall{250};
  return [text = std::move(text), spare = spare_of(state_folder),
          is_written = disk.outcome(state_folder / kFileName, kLongestStall)] {
    try {
      if (is_written()) return void(unlink(spare.c_str()));
    } catch (const std::runtime_error&) {
      // The writer has logged it.
    }
    std::filesystem::create_directories(kSpareFolder);
    base::replace_file(spare, {text}, S_IRUSR | S_IWUSR);
  };
}

Records load_records(const std::string& supervisors_copy, const std::filesystem::path& state_folder) {
  auto on_disk =
      base::try_without_stalling([file = state_folder / kFileName] { return read_if_there(file); });
  // A stalled disk is awaited only if it has the only copy.
  const std::string folders_copy = supervisors_copy.empty() || base::is_ready(on_disk) ? on_disk.get() : "";
  Records newest;
  int64_t newest_saved = 0;
  for (const std::string& text : {supervisors_copy, folders_copy, read_if_there(spare_of(state_folder))}) {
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
