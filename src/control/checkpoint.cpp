#include "control/checkpoint.hpp"

#include <fcntl.h>

#include <array>
#include <set>

#include "base/error.hpp"
#include "base/files.hpp"
#include "sockets/namespaces.hpp"

namespace nearwire::control {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

constexpr char kFileName[] = "nearwire.json";
constexpr char kRestoredFolder[] = "/run/nearwire/restored";

// Where CRIU starts the socket's two queues. Nothing if it has not dumped that very socket. Its image has two
// magic words and a length, and then a tcp_stream_entry, which begins with four numbers.
std::optional<Starts> queues_in_image(const fs::path& images, uint32_t inode) {
  constexpr size_t kHeaderBytes = 12;
  const fs::path file = images / fmt::format("tcp-stream-{:x}.img", inode);
  if (!fs::exists(file)) return std::nullopt;
  std::array<uint8_t, 64> bytes{};
  base::check(::read(base::open_file(file, O_RDONLY).get(), bytes.data(), bytes.size()), "cannot read {}",
              file.native());
  std::array<uint32_t, 4> fields{};
  size_t at = kHeaderBytes;
  for (size_t number = 1; number <= fields.size(); ++number) {
    if (bytes.at(at++) != number << 3) base::fail("{} is not CRIU's image of a connection", file.native());
    for (int shift = 0; shift < 32; shift += 7) {
      fields.at(number - 1) |= (bytes.at(at) & 0x7fU) << shift;
      if (bytes.at(at++) < 0x80) break;
    }
  }
  const auto [unread, received, unacknowledged, sent] = fields;
  return Starts{sent - unacknowledged, received - unread};
}

fs::path file_for_path(const fs::path& netns) {
  return restored_file(sockets::cookie_of_netns(sockets::open_netns(netns).get()));
}

// Each file has a link beside it to its namespace.
void forget_ended_namespaces() {
  for (const auto& entry : fs::directory_iterator(kRestoredFolder)) {
    std::error_code gone;
    if (!entry.is_symlink(gone)) continue;
    const fs::path file = fs::path(entry).replace_extension("json");
    try {
      if (file_for_path(entry) == file) continue;
    } catch (const std::runtime_error&) {
      // The path names no namespace any more.
    }
    fs::remove(file, gone);
    fs::remove(entry, gone);
  }
}

}  // namespace

std::optional<Checkpoint> Checkpoint::read(const fs::path& images) try {
  if (!fs::exists(images / kFileName)) return std::nullopt;
  return json::parse(base::read_file(images / kFileName)).get<Checkpoint>();
} catch (const json::exception& error) {
  base::fail("{} is damaged: {}", (images / kFileName).native(), error.what());
}

void expect_detached(const std::vector<int>& still_tied) {
  if (still_tied.empty()) return;
  base::fail(
      "CRIU may refuse these processes, which are stopped, frozen, traced or stuck, and still hold shared "
      "memory: {}",
      fmt::join(still_tied, ", "));
}

Checkpoint prepare_checkpoint(const Client& agent, const json& vm, const fs::path& images,
                              std::chrono::seconds limit) {
  if (fs::create_directories(images)) fs::permissions(images, fs::perms::owner_all);
  fs::remove(images / kFileName);
  json request = vm;
  agent.call("depart", request);
  request["seconds"] = limit.count();
  const json answer = agent.call("checkpoint", request);
  base::replace_file(images / kFileName, {answer.dump()}, 0600);
  return answer;
}

fs::path restored_file(uint64_t netns_cookie) {
  return fmt::format("{}/{}.json", kRestoredFolder, netns_cookie);
}

void note_restore(const Checkpoint& checkpoint, const fs::path& images, const fs::path& netns) {
  std::vector<SavedConnection> restored;
  std::set<std::pair<std::string, std::string>> flows;
  for (const SavedConnection& each : checkpoint.connections) {
    const std::optional<Starts> queues = queues_in_image(images, each.inode);
    if (!queues) continue;
    restored.emplace_back(each).counters = *queues;
    flows.emplace(each.local, each.remote);
  }
  if (restored.empty()) return;
  fs::create_directories(kRestoredFolder);
  forget_ended_namespaces();
  const fs::path file = file_for_path(netns);
  // Containers that share a namespace are restored one by one.
  if (fs::exists(file)) {
    for (const SavedConnection earlier : json::parse(base::read_file(file))) {
      if (!flows.contains({earlier.local, earlier.remote})) restored.push_back(earlier);
    }
  }
  const fs::path link = fs::path(file).replace_extension("netns");
  if (!fs::is_symlink(link)) fs::create_symlink(netns, link);
  base::replace_file(file, {json(restored).dump()}, 0600);
}

}  // namespace nearwire::control
