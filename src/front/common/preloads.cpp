#include "front/common/preloads.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <climits>

#include "front/common/maps_line.hpp"
#include "front/common/system.hpp"

namespace nearwire::front {
namespace {

// A linker remembers the name, and would give this library to a program that loads a descriptor of its own by
// the usual spelling.
constexpr std::string_view kDescriptors = "/fd/.//";

char own_path[PATH_MAX];

void note_path(std::string_view path) {
  if (own_path[0] == 0 && path.size() < sizeof own_path) std::ranges::copy(path, own_path);
}

// As /proc gives it.
void note_files_path(std::string_view path) {
  constexpr std::string_view kDeleted = " (deleted)";
  if (path.ends_with(kDeleted)) path.remove_suffix(kDeleted.size());
  if (kind_of_preload(path) == Preload::kPath && path.find_first_of(" :\n") == std::string_view::npos)
    note_path(path);
}

// The linker has just looked this name up, so the kernel has it at hand.
[[gnu::noinline]] void note_linked_path(std::string_view name) {
  note_files_path(Text<512>().read_link((DescriptorName() << name).text()).view());
}

[[gnu::noinline]] void note_mapped_path() {
  const auto address = reinterpret_cast<uintptr_t>(&note_mapped_path);
  for (Lines lines("/proc/self/maps"); lines.next();) {
    if (const MapsLine line(lines.text()); line.end > address) return note_files_path(line.path);
  }
}

bool opens_same_file(const char* path, int descriptor) {
  struct stat named = {};
  struct stat own = {};
  return sys(SYS_newfstatat, OpenFile(path).descriptor(), "", &named, AT_EMPTY_PATH) == 0 &&
         sys(SYS_newfstatat, descriptor, "", &own, AT_EMPTY_PATH) == 0 && named.st_dev == own.st_dev &&
         named.st_ino == own.st_ino;
}

}  // namespace

std::string_view take_preload(std::string_view& list) {
  while (!list.starts_with(kColons) && (list.starts_with(' ') || list.starts_with(':')))
    list.remove_prefix(1);
  const size_t end = list.starts_with(kColons) ? list.find_first_not_of(':') : list.find_first_of(" :");
  const std::string_view item(list.data(), std::min(end, list.size()));
  list.remove_prefix(item.size());
  return item;
}

Preload kind_of_preload(std::string_view item) {
  if (item.starts_with(kColons)) return Preload::kPlace;
  const std::string_view folder(item.data(), item.rfind('/') + 1);
  item.remove_prefix(folder.size());
  if (folder.starts_with("/proc/") && folder.ends_with(kDescriptors)) return Preload::kDescriptor;
  return !folder.empty() && item == kLibraryName ? Preload::kPath : Preload::kAnother;
}

// A debugger opens the name too, and must not find a descriptor of its own there. But /proc may be that of
// another namespace, with other ids.
DescriptorName name_for_linker(int descriptor) {
  DescriptorName name = DescriptorName() << "/proc/" << sys(SYS_getpid) << kDescriptors << descriptor;
  if (opens_same_file(name.text(), descriptor)) return name;
  name = DescriptorName() << "/proc/thread-self" << kDescriptors << descriptor;
  return opens_same_file(name.text(), descriptor) ? name : DescriptorName();
}

void take_library_from(char* const* environment, bool has_no_filter) {
  for (; environment != nullptr && *environment != nullptr; ++environment) {
    if (!std::string_view(*environment).starts_with(kPreload)) continue;
    char* const preloads = *environment + kPreload.size();
    for (std::string_view rest = preloads; !rest.empty();) {
      const std::string_view item = take_preload(rest);
      if (kind_of_preload(item) == Preload::kPath) note_path(item);
      if (kind_of_preload(item) != Preload::kDescriptor) continue;
      int descriptor = -1;
      std::from_chars(item.begin() + item.rfind('/') + 1, item.end(), descriptor);
      if (has_no_filter) note_linked_path(item);
      sys(SYS_close, descriptor);
      if (own_path[0] == 0) note_mapped_path();
    }
    blank_library_in(preloads);
  }
}

const char* own_library() {
  return own_path;
}

void blank_library_in(char* preloads, bool (*can_write)(void*)) {
  for (std::string_view rest = preloads; !rest.empty();) {
    const std::string_view item = take_preload(rest);
    char* const name = preloads + (item.data() - preloads);
    if (kind_of_preload(item) > Preload::kPlace && (can_write == nullptr || can_write(name)))
      std::fill_n(name, item.size(), ':');
  }
}

// The place has swallowed the colons that parted the name from its neighbours.
void name_library_in(char* preloads, bool (*can_write)(void*)) {
  const std::string_view path = own_path;
  for (std::string_view rest = preloads; !rest.empty();) {
    const std::string_view item = take_preload(rest);
    const size_t before = item.data() != preloads && item.data()[-1] != ' ' ? 1 : 0;
    const size_t after = !rest.empty() && !rest.starts_with(' ') ? 1 : 0;
    if (kind_of_preload(item) != Preload::kPlace || before + path.size() + after > item.size()) continue;
    char* const name = preloads + (item.data() - preloads) + before;
    if (can_write(name)) std::ranges::copy(path, name);
    return;
  }
}

}  // namespace nearwire::front
