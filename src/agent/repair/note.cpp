#include "agent/repair/note.hpp"

#include <cstring>
#include <regex>

#include "agent/repair/spare_folder.hpp"
#include "base/error.hpp"
#include "base/files.hpp"
#include "base/log.hpp"

namespace nearwire::sockets {
namespace {

// A file has this, the LaterSettings, the received bytes and the outgoing bytes. Release 0.2.0's files, whose
// names begin with v2, have no LaterSettings.
struct Head {
  Progress progress;
  Outline outline;
  uint64_t received;
};
static_assert(std::is_trivially_copyable_v<Head> && sizeof(Head) == 232,
              "a new layout needs a new version in the file's name");

bool has_later_settings(const std::filesystem::path& path) {
  return !path.filename().native().starts_with("v2-");
}

template <typename T>
std::string_view bytes_of(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

}  // namespace

std::filesystem::path NoteFile::path_for(const Note& note, const std::filesystem::path& folder) {
  return folder / fmt::format("v3-{}-{}", note.vm, note.attempt);
}

uint64_t NoteFile::vm_of(const std::filesystem::path& path) {
  const std::string name = path.filename();
  std::smatch parts;
  return std::regex_match(name, parts, std::regex(R"(v[23]-(\d{1,19})-\d+)")) ? std::stoull(parts[1]) : 0;
}

Note NoteFile::read(const std::filesystem::path& path) {
  const std::string text = base::read_file(path);
  std::string_view rest = text;
  const auto next = [&](size_t size) {
    if (rest.size() < size) base::fail("{} is cut short", path.native());
    return std::exchange(rest, rest.substr(size)).substr(0, size);
  };
  Head head{};
  std::memcpy(&head, next(sizeof head).data(), sizeof head);
  Note note{head.progress, {head.outline, {}, {}}, {}};
  if (has_later_settings(path))
    std::memcpy(&note.later_settings.emplace(), next(sizeof(LaterSettings)).data(), sizeof(LaterSettings));
  note.image.received = next(head.received);
  note.image.outgoing = rest;
  return note;
}

void NoteFile::save(const Note& note) {
  if (path_.empty()) return;
  const Head head{static_cast<const Progress&>(note), static_cast<const Outline&>(note.image),
                  note.image.received.size()};
  try {
    // Each time, since the folder may have been deleted. The notes hold programs' bytes.
    create_directories(path_.parent_path());
    permissions(path_.parent_path(), std::filesystem::perms::owner_all);
    base::replace_file(
        path_, {bytes_of(head), has_later_settings(path_) ? bytes_of(note.later_settings.value()) : "",
                note.image.received, note.image.outgoing});
  } catch (const std::system_error& error) {
    log::warning("state_not_saved", {{"error", error.what()}});
    const auto spare = spare_folder() / path_.filename();
    const bool may_move = spare.has_parent_path() && spare != path_;
    remove();  // or a successor would go back to an earlier stage
    if (!may_move) return;
    path_ = spare;
    save(note);
  }
}

void NoteFile::remove() {
  if (!path_.empty()) unlink(std::exchange(path_, {}).c_str());
}

}  // namespace nearwire::sockets
