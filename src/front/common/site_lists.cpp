#include "front/common/site_lists.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

#include "front/common/system.hpp"
#include "front/common/text.hpp"

namespace nearwire::front {
namespace {

// To be changed with the layout of a list, or with what the search finds.
constexpr uint64_t kFormat = 22;

constexpr const char* kRootsCache = "/var/cache/nearwire";
constexpr const char* kRootsFolder = "/var/cache/nearwire/sites";
constexpr std::string_view kUsersFolder = "/tmp/nearwire-sites-";

// This bounds a folder's size. A list replaces another whose identity gives the same name.
constexpr uint64_t kNames = 1 << 16;

using ShortText = Text<64>;

// It takes eight bytes at a time. It guards against accidents, and the ownership of files against the rest.
class Digest {
 public:
  Digest& operator<<(std::span<const std::byte> bytes) {
    uint64_t word = 0;
    for (; bytes.size() >= sizeof word; bytes = bytes.subspan(sizeof word)) {
      __builtin_memcpy(&word, bytes.data(), sizeof word);
      *this << word;
    }
    word = 1;
    for (const std::byte byte : bytes) word = word << 8 | static_cast<uint8_t>(byte);
    return *this << word;
  }
  Digest& operator<<(uint64_t number) {
    value_ = (value_ ^ number) * 0x9e3779b97f4a7c15;
    value_ ^= value_ >> 29;
    return *this;
  }
  [[nodiscard]] uint64_t value() const { return value_; }

 private:
  uint64_t value_ = 0xcbf29ce484222325;
};

ShortText users_folder(long user) {
  return ShortText() << kUsersFolder << user;
}

bool is_trusted(long descriptor, long user) {
  struct stat status = {};
  return sys(SYS_fstat, descriptor, &status) == 0 && (status.st_uid == 0 || status.st_uid == user) &&
         (status.st_mode & (S_IWGRP | S_IWOTH)) == 0;
}

// Returns a descriptor of the folder, or a negative number.
long open_folder(const char* path, long user) {
  const long folder = sys(SYS_openat, AT_FDCWD, path, O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC);
  if (folder < 0 || is_trusted(folder, user)) return folder;
  sys(SYS_close, folder);
  return -1;
}

// The same, for one that is made if need be.
long make_folder(const char* path, long user) {
  constexpr mode_t kMode = 0755;
  const bool is_new = sys(SYS_mkdir, path, kMode) == 0;
  const long folder = open_folder(path, user);
  if (is_new && folder >= 0) sys(SYS_fchmod, folder, kMode);  // whatever the umask
  return folder;
}

// By way of a rename, since others may be reading the old one.
bool write_in(const char* path, long user, long name, const void* bytes, long size) {
  constexpr mode_t kMode = 0644;
  const OpenFile folder(make_folder(path, user));
  const ShortText draft = ShortText() << name << "." << sys(SYS_gettid);
  const OpenFile file(
      sys(SYS_openat, folder.descriptor(), draft.text(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, kMode));
  if (file.descriptor() < 0) return false;
  if (sys(SYS_fchmod, file.descriptor(), kMode) == 0 &&
      sys(SYS_write, file.descriptor(), bytes, size) == size &&
      sys(SYS_renameat, folder.descriptor(), draft.text(), folder.descriptor(),
          (ShortText() << name).text()) == 0) {
    return true;
  }
  sys(SYS_unlinkat, folder.descriptor(), draft.text(), 0);
  return false;
}

long name_of(CodeIdentity identity) {
  return static_cast<long>((identity ^ identity >> 32) % kNames);
}

}  // namespace

// Go gives a build id a note of its own. Some build systems put a short constant there.
CodeIdentity identity_of(std::span<const uint8_t> notes, FileRange mapped) {
  constexpr uint32_t kGoBuildId = 4;
  constexpr size_t kShortestId = 16;
  const auto padded = [](size_t size) { return (size + 3) / 4 * 4; };
  for (Elf64_Nhdr note; notes.size() >= sizeof note;) {
    __builtin_memcpy(&note, notes.data(), sizeof note);
    const size_t size = sizeof note + padded(note.n_namesz) + padded(note.n_descsz);
    if (size > notes.size()) break;
    const std::string_view owner(reinterpret_cast<const char*>(&notes[sizeof note]), note.n_namesz);
    const bool is_id = (owner.starts_with("GNU") && note.n_type == NT_GNU_BUILD_ID) ||
                       (owner.starts_with("Go") && note.n_type == kGoBuildId);
    if (is_id && note.n_descsz >= kShortestId)
      return (Digest() << kFormat << std::as_bytes(notes.first(size)) << mapped.offset << mapped.size)
          .value();
    notes = notes.subspan(size);
  }
  return 0;
}

CodeIdentity identity_of(const ElfFile& file, FileRange mapped) {
  for (const Elf64_Phdr& segment : file.segments()) {
    uint8_t notes[512];
    const size_t size = std::min(segment.p_filesz, sizeof notes);
    if (segment.p_type != PT_NOTE || !file.read(notes, size, segment.p_offset)) continue;
    if (const CodeIdentity identity = identity_of({notes, size}, mapped)) return identity;
  }
  return 0;
}

bool SiteList::fill(CodeIdentity identity, const uint8_t* mapping, Code code, std::span<const Site> sites,
                    const Findings& findings) {
  if (sites.size() > kMostSites) return false;
  std::ranges::copy(sites, sites_);
  header_ = {.identity = identity,
             .digest = 0,
             .code_offset = static_cast<uint32_t>(code.data() - mapping),
             .code_size = static_cast<uint32_t>(code.size()),
             .count = static_cast<uint32_t>(sites.size()),
             .findings = findings};
  header_.digest = digest_with(code);
  return true;
}

uint64_t SiteList::digest_with(Code code) const {
  Digest digest;
  digest << header_.code_offset << header_.code_size << std::as_bytes(std::span(&header_.findings, 1))
         << std::as_bytes(sites());
  for (const Site& site : sites()) digest << std::as_bytes(site.bytes_in(code));
  return digest.value();
}

bool SiteList::fits(Code mapping) const {
  const auto is_inside = [this](const Site& site) {
    return site.begin() <= site.offset && site.offset < site.end() && site.end() <= header_.code_size;
  };
  return uint64_t{header_.code_offset} + header_.code_size <= mapping.size() &&
         std::ranges::all_of(sites(), is_inside) && digest_with(code_in(mapping)) == header_.digest;
}

bool SiteList::load_from(const char* folder, long user, CodeIdentity identity) {
  const OpenFile file(sys(SYS_openat, OpenFile(open_folder(folder, user)).descriptor(),
                          (ShortText() << name_of(identity)).text(),
                          O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  if (file.descriptor() < 0 || !is_trusted(file.descriptor(), user)) return false;
  const long got = sys(SYS_read, file.descriptor(), this, sizeof *this);
  return header_.count <= kMostSites && got == size() && header_.identity == identity;
}

bool SiteList::load(CodeIdentity identity) {
  if (load_from(kRootsFolder, 0, identity)) return true;
  const long user = sys(SYS_geteuid);
  return load_from(users_folder(user).text(), user, identity);
}

void SiteList::save() const {
  const long user = sys(SYS_geteuid);
  const long name = name_of(header_.identity);
  if (!guest::file_may_hold(size())) return;
  if (user == 0 && OpenFile(make_folder(kRootsCache, user)).descriptor() >= 0 &&
      write_in(kRootsFolder, user, name, this, size()))
    return;
  write_in(users_folder(user).text(), user, name, this, size());
}

}  // namespace nearwire::front
