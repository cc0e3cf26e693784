// What an agent writes down before each step of a hand-back that cannot be undone, so that its successor can
// finish it.
#pragma once

#include <filesystem>
#include <optional>

#include "agent/repair/guard.hpp"
#include "agent/repair/image.hpp"
#include "agent/repair/settings.hpp"

namespace nearwire::sockets {

// The part of fixed size.
struct Progress {
  enum class Stage : uint8_t {
    kAnnounced,  // the socket may have the stamp, and is otherwise untouched
    kBegun,      // its holders keep away; the image has the bytes, and perhaps a part of the receive queue
    kImaged,     // the image is whole, and the socket may be in pieces
    kRebuilt,    // the guard may be gone, and the image is out of date
  };
  struct Positions {
    uint64_t sent;
    uint64_t taken;
  };

  Stage stage = Stage::kAnnounced;
  uint32_t attempt = 0;  // names the stamp (protocol/wire/positions.hpp), the guard and the file
  uint64_t vm = 0;       // its network namespace's cookie
  uint64_t cookie = 0;
  uint64_t inode = 0;
  Guard::Time lapse;  // after which the socket's holders may have given up
  Settings settings{};
  Positions positions{};  // as they are to be afterwards
};

struct Note : Progress {
  Image image;
  std::optional<LaterSettings> later_settings;  // none in a note of release 0.2.0, which did not change them
};

// Owns the file of one note, and removes it when it goes. So a file outlives only a process that is killed.
class NoteFile {
 public:
  // No file: the note is not kept.
  NoteFile() = default;
  explicit NoteFile(std::filesystem::path path) : path_(std::move(path)) {}
  NoteFile(const NoteFile&) = delete;
  NoteFile& operator=(const NoteFile&) = delete;
  ~NoteFile() { remove(); }

  static std::filesystem::path path_for(const Note& note, const std::filesystem::path& folder);
  // The VM that a file in the folder is about, or 0 if it is no note.
  static uint64_t vm_of(const std::filesystem::path& path);
  static Note read(const std::filesystem::path& path);

  // If the folder cannot take the note, it moves to the spare folder. Failing that, the hand-back goes on
  // with none.
  void save(const Note& note);
  void remove();

 private:
  std::filesystem::path path_;
};

}  // namespace nearwire::sockets
