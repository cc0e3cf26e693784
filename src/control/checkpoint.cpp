#include "control/checkpoint.hpp"

#include <fcntl.h>

#include <cstring>
#include <fstream>
#include <map>
#include <random>
#include <set>

#include "base/error.hpp"
#include "base/files.hpp"
#include "control/places.hpp"
#include "sockets/namespaces.hpp"

namespace nearwire::control {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

constexpr char kFileName[] = "nearwire.json";
constexpr char kStreamPrefix[] = "tcp-stream-";
constexpr char kRestoredFolder[] = "/run/nearwire/restored";
constexpr char kDumped[] = ".dumped";
constexpr char kMarks[] = "/run/nearwire/restored/at-work";

// CRIU's image of a connection has two magic words, a length, a tcp_stream_entry of that length, and then the
// queues' bytes. All fields of the entry are varints (CRIU's images/tcp-stream.proto).
class StreamImage {
 public:
  explicit StreamImage(fs::path file) : file_(std::move(file)), bytes_(base::read_file(file_)) {
    expect(bytes_.size() >= kEntryAt);
    std::memcpy(&length_, &bytes_[kLengthAt], sizeof length_);
    expect(length_ <= bytes_.size() - kEntryAt);
    for (auto rest = std::string_view(bytes_).substr(kEntryAt, length_); !rest.empty();) {
      const uint64_t key = take_varint(rest);
      expect(key % 8 == 0);
      fields_[key / 8] = take_varint(rest);
    }
    for (const uint64_t field : {kUnread, kReceived, kUnacknowledged, kSent}) expect(fields_.contains(field));
  }

  // Where CRIU starts the socket's two queues.
  [[nodiscard]] Starts queues() const {
    return {static_cast<uint32_t>(fields_.at(kSent) - fields_.at(kUnacknowledged)),
            static_cast<uint32_t>(fields_.at(kReceived) - fields_.at(kUnread))};
  }

  void save_moved_by(uint32_t distance) const {
    std::string entry;
    for (const auto& [field, value] : fields_) {
      const bool is_sequence = field == kReceived || field == kSent || field == kSndWl1 || field == kRcvWup;
      append_varint(entry, field * 8);
      append_varint(entry, is_sequence ? static_cast<uint32_t>(value + distance) : value);
    }
    std::string moved = bytes_;
    const auto length = static_cast<uint32_t>(entry.size());
    std::memcpy(&moved[kLengthAt], &length, sizeof length);
    base::replace_file(file_, {moved.replace(kEntryAt, length_, entry)}, 0600);
  }

 private:
  enum : uint8_t { kUnread = 1, kReceived = 2, kUnacknowledged = 3, kSent = 4, kSndWl1 = 13, kRcvWup = 17 };
  static constexpr size_t kLengthAt = 8;
  static constexpr size_t kEntryAt = 12;

  void expect(bool holds) const {
    if (!holds) base::fail("{} is not CRIU's image of a connection", file_.native());
  }

  uint64_t take_varint(std::string_view& rest) const {
    uint64_t value = 0;
    for (int shift = 0;; shift += 7) {
      expect(!rest.empty() && shift < 64);
      const uint64_t byte = static_cast<uint8_t>(rest.front());
      rest.remove_prefix(1);
      value |= (byte & 0x7f) << shift;
      if (byte < 0x80) return value;
    }
  }

  static void append_varint(std::string& text, uint64_t value) {
    for (; value >= 0x80; value >>= 7) text += static_cast<char>(value | 0x80);
    text += static_cast<char>(value);
  }

  fs::path file_;
  std::string bytes_;
  uint32_t length_ = 0;
  std::map<uint64_t, uint64_t> fields_;
};

fs::path file_for_path(const fs::path& netns) {
  return restored_file(sockets::cookie_of_netns(sockets::open_netns(netns).get()));
}

struct flock mark_of(uint64_t netns_cookie, int16_t kind) {
  return {kind, SEEK_SET, static_cast<off_t>(netns_cookie), 1, 0};
}

fs::path dumped_file(uint64_t netns_cookie, const std::string& holder) {
  return fmt::format("{}/{}.{:x}{}", kRestoredFolder, netns_cookie, std::hash<std::string>()(holder),
                     kDumped);
}

std::vector<fs::path> dumped_files(uint64_t netns_cookie) {
  const std::string start = fmt::format("{}.", netns_cookie);
  std::vector<fs::path> files;
  std::error_code absent;
  for (const fs::path& each : fs::directory_iterator(kRestoredFolder, absent)) {
    if (each.extension() == kDumped && each.filename().native().starts_with(start)) files.push_back(each);
  }
  return files;
}

std::chrono::milliseconds steady_now() {
  return std::chrono::floor<std::chrono::milliseconds>(std::chrono::steady_clock::now().time_since_epoch());
}

std::chrono::milliseconds time_left_by(const fs::path& file) {
  int64_t due = 0;
  std::ifstream(file) >> due;
  return std::max(std::chrono::milliseconds(due) - steady_now(), std::chrono::milliseconds());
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
  json request = vm;
  agent.call("depart", request);
  fs::remove(images / kFileName);
  request["seconds"] = limit.count();
  const json answer = agent.call("checkpoint", request);
  base::replace_file(images / kFileName, {answer.dump()}, 0600);
  return answer;
}

void prepare_unheard_checkpoint(const fs::path& state_folder, const Enrolment& container,
                                const fs::path& images) {
  fs::remove(images / kFileName);
  std::ifstream file(state_folder / kDocumentName);
  const json records = json::parse(file, nullptr, false);
  if (!records.contains("orders")) return;
  for (const json& order : records["orders"]) {
    if (order.at("netns_cookie") != container.netns_cookie || order.at("has_tenant") != true ||
        order.at("tenant") == machines_tenant())
      continue;
    Checkpoint made;
    made.addresses = container.vm.addresses;
    made.has_own_locks = true;  // nobody has looked
    made.has_tenant = true;
    made.tenant = order.at("tenant");
    base::replace_file(images / kFileName, {json(made).dump()}, 0600);
  }
}

void outdate_connections(const fs::path& images) {
  // Further than any window reaches. It is random, so that two partners' backups do not fit each other.
  std::random_device source;
  const uint32_t distance = std::uniform_int_distribution<uint32_t>(1U << 30, 3U << 30)(source);
  for (const auto& entry : fs::directory_iterator(images)) {
    if (entry.path().filename().native().starts_with(kStreamPrefix))
      StreamImage(entry.path()).save_moved_by(distance);
  }
  std::optional<Checkpoint> saved = Checkpoint::read(images);
  if (!saved) return;
  for (SavedConnection& each : saved->connections) {
    each.first_bytes.sent += distance;
    each.first_bytes.received += distance;
  }
  base::replace_file(images / kFileName, {json(*saved).dump()}, 0600);
}

base::Descriptor mark_runtime_at_work(uint64_t netns_cookie) {
  fs::create_directories(kRestoredFolder);
  base::Descriptor file = base::open_file(kMarks, O_RDONLY | O_CREAT, 0600);
  const struct flock mark = mark_of(netns_cookie, F_RDLCK);
  base::check(fcntl(file.get(), F_OFD_SETLK, &mark), "cannot lock {}", kMarks);
  base::check(fcntl(file.get(), F_SETFD, 0), "cannot pass {} on", kMarks);
  return file;
}

bool is_runtime_at_work(uint64_t netns_cookie) {
  const base::Descriptor file(open(kMarks, O_RDONLY | O_CLOEXEC));
  if (!file) return errno != ENOENT;
  struct flock mark = mark_of(netns_cookie, F_WRLCK);
  return fcntl(file.get(), F_OFD_GETLK, &mark) != 0 || mark.l_type != F_UNLCK;
}

void note_dump(uint64_t netns_cookie, const std::string& holder, std::chrono::seconds limit) {
  const fs::path file = dumped_file(netns_cookie, holder);
  for (const fs::path& each : fs::directory_iterator(kRestoredFolder)) {
    if (each.extension() == file.extension() && time_left_by(each).count() == 0) fs::remove(each);
  }
  base::replace_file(file, std::to_string((steady_now() + limit).count()));
}

void forget_dump(uint64_t netns_cookie, const std::string& holder, bool is_restored) {
  std::error_code absent;
  if (fs::remove(dumped_file(netns_cookie, holder), absent) || !is_restored) return;
  if (const auto files = dumped_files(netns_cookie); !files.empty())
    fs::remove(*std::ranges::min_element(files, {}, time_left_by), absent);
}

std::chrono::milliseconds time_left_after_dump(uint64_t netns_cookie) {
  std::chrono::milliseconds longest{};
  for (const fs::path& file : dumped_files(netns_cookie)) longest = std::max(longest, time_left_by(file));
  return longest;
}

fs::path restored_file(uint64_t netns_cookie) {
  return fmt::format("{}/{}.json", kRestoredFolder, netns_cookie);
}

void note_restore(const Checkpoint& checkpoint, const fs::path& images, const fs::path& netns) {
  std::vector<SavedConnection> restored;
  std::set<std::pair<std::string, std::string>> flows;
  for (const SavedConnection& each : checkpoint.connections) {
    const fs::path stream = images / fmt::format("{}{:x}.img", kStreamPrefix, each.inode);
    if (!fs::exists(stream)) continue;  // CRIU has not dumped that very socket
    restored.emplace_back(each).counters = StreamImage(stream).queues();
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
