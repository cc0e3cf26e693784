#include "agent/fleet/silencings.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "agent/processes/process.hpp"
#include "base/error.hpp"
#include "base/files.hpp"
#include "base/log.hpp"
#include "sockets/namespaces.hpp"

namespace nearwire::fleet {
namespace {

using nlohmann::json;

constexpr const char* kExtension = ".silencing";

class NoteFile {
 public:
  explicit NoteFile(std::filesystem::path path) : path_(std::move(path)) {}
  NoteFile(const NoteFile&) = delete;
  NoteFile& operator=(const NoteFile&) = delete;
  ~NoteFile() { unlink(path_.c_str()); }

 private:
  std::filesystem::path path_;
};

Silencing parse(const std::string& text) {
  const json note = json::parse(text);
  Silencing work{note.at("name"),
                 {},
                 {note.at("inode"), note.at("cookie")},
                 Time(note.at("seen_alive").get<Time::rep>())};
  for (const json& stored : note.at("keys")) {
    AddressKey& key = work.keys.emplace_back();
    stored.at(0).get_to(key.tenant);
    stored.at(1).get_to(key.address.bytes);
  }
  return work;
}

base::Descriptor find_netns(const NetnsName& name, const std::vector<agent::Located>& processes) {
  for (const agent::Located& process : processes) {
    if (process.netns != name.inode) continue;
    base::Descriptor netns = sockets::try_open_netns(fmt::format("/proc/{}/ns/net", process.task));
    if (netns && sockets::cookie_of_netns(netns.get()) == name.cookie) return netns;
  }
  return {};
}

}  // namespace

NetnsName NetnsName::of(int netns) try {
  struct stat file {};
  base::check(fstat(netns, &file), "cannot look at a namespace");
  return {file.st_ino, sockets::cookie_of_netns(netns)};
} catch (const std::system_error&) {
  return {};
}

Silencing::Note Silencing::note_in(const std::filesystem::path& folder) const try {
  json note{{"name", name},
            {"keys", json::array()},
            {"inode", netns.inode},
            {"cookie", netns.cookie},
            {"seen_alive", seen_alive.count()}};
  for (const AddressKey& key : keys) note["keys"].push_back(json::array({key.tenant, key.address.bytes}));
  const auto number = std::chrono::steady_clock::now().time_since_epoch().count();
  const std::filesystem::path path = folder / fmt::format("fleet.{}-{}{}", netns.cookie, number, kExtension);
  base::replace_file(path, note.dump());
  return std::make_shared<const NoteFile>(path);
} catch (const std::exception& error) {
  log::debug("fleet_not_stored", {{"error", error.what()}});
  return nullptr;
}

std::vector<Silencing::Unfinished> Silencing::unfinished_in(const std::filesystem::path& folder) {
  std::vector<Unfinished> all;
  std::vector<agent::Located> processes;
  std::error_code no_folder;
  for (const std::filesystem::path& path : std::filesystem::directory_iterator(folder, no_folder)) {
    if (path.extension() != kExtension) continue;
    const Note note = std::make_shared<const NoteFile>(path);
    try {
      const Silencing work = parse(base::read_file(path));
      if (processes.empty()) processes = agent::live_processes();
      if (base::Descriptor netns = find_netns(work.netns, processes); netns)
        all.push_back({work, note, std::move(netns)});
    } catch (const std::exception& error) {
      log::warning("connections_not_reset", {{"error", error.what()}});
    }
  }
  return all;
}

}  // namespace nearwire::fleet
