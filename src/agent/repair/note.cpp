#include "agent/repair/note.hpp"

#include <cstring>
#include <regex>
#include <sstream>

#include "base/error.hpp"
#include "base/files.hpp"
#include "base/log.hpp"

namespace nearwire::sockets {
namespace {

// The received and the outgoing bytes follow it.
struct Head {
  Progress progress;
  Outline outline;
  uint64_t received;
};
static_assert(std::is_trivially_copyable_v<Head> && sizeof(Head) == 232,
              "a new layout needs a new version in the file's name");

Note load_released(const std::filesystem::path& file) {
  Note note;
  std::string local;
  std::string remote;
  std::istringstream(base::read_file(file)) >> local >> remote >> note.cookie;
  note.stage = Note::Stage::kImaged;
  note.image.flow = {Endpoint::parse(local), Endpoint::parse(remote)};
  note.file = file;
  return note;
}

}  // namespace

Note Note::load(const std::filesystem::path& file) {
  if (file.filename().native().starts_with("v1-")) return load_released(file);
  const std::string text = base::read_file(file);
  Head head{};
  if (text.size() >= sizeof head) std::memcpy(&head, text.data(), sizeof head);
  if (text.size() < sizeof head + head.received) base::fail("{} is cut short", file.native());
  return {head.progress,
          {head.outline, text.substr(sizeof head, head.received), text.substr(sizeof head + head.received)},
          file};
}

uint64_t Note::vm_of(const std::filesystem::path& file) {
  const std::string name = file.filename();
  std::smatch parts;
  return std::regex_match(name, parts, std::regex(R"(v[12]-(\d{1,19})-\d+)")) ? std::stoull(parts[1]) : 0;
}

void Note::save() {
  if (file.empty()) return;
  const Head head{static_cast<const Progress&>(*this), static_cast<const Outline&>(image),
                  image.received.size()};
  try {
    // Each time, since the state folder may have been emptied. The notes hold programs' bytes.
    create_directories(file.parent_path());
    permissions(file.parent_path(), std::filesystem::perms::owner_all);
    base::replace_file(file,
                       {{reinterpret_cast<const char*>(&head), sizeof head}, image.received, image.outgoing});
  } catch (const std::system_error& error) {
    log::warning("state_not_saved", {{"error", error.what()}});
    if (exists(file)) remove(file);  // a successor would go back to that stage
    file.clear();
  }
}

void Note::place_in(const std::filesystem::path& folder) {
  file = folder / fmt::format("v2-{}-{}", vm, attempt);
}

}  // namespace nearwire::sockets
