#include "launch/library.hpp"

#include <unistd.h>

#include "base/error.hpp"
#include "base/paths.hpp"

namespace nearwire::launch {
namespace {

namespace fs = std::filesystem;

constexpr const char* kParts[] = {"libnearwire.so", "nearwire-loader"};
constexpr fs::perms kPublic = fs::perms::all & ~(fs::perms::group_write | fs::perms::others_write);

bool fits_in_preload(const fs::path& path) {
  return path.native().find_first_of(" :") == std::string::npos;
}

bool open_to_all(fs::path path) {
  for (; path.has_relative_path(); path = path.parent_path()) {
    if ((fs::status(path).permissions() & fs::perms::others_exec) == fs::perms::none) return false;
  }
  return true;
}

// By way of a rename, since programs may be running the old copy.
void refresh(const fs::path& original, const fs::path& copy) {
  const auto written = fs::last_write_time(original);
  if (fs::exists(copy) && fs::last_write_time(copy) == written) return;
  const fs::path draft = fmt::format("{}.{}", copy.native(), gettid());
  fs::copy_file(original, draft, fs::copy_options::overwrite_existing);
  fs::permissions(draft, kPublic);
  fs::last_write_time(draft, written);
  fs::rename(draft, copy);
}

fs::path public_copy(const fs::path& folder) {
  const fs::path cache = "/var/cache/nearwire";
  fs::path copy = cache / fmt::format("{:016x}", fs::hash_value(folder));
  for (const fs::path& level : {cache, copy}) {
    fs::create_directories(level);
    fs::permissions(level, kPublic);
  }
  for (const char* part : kParts) {
    if (fs::exists(folder / part)) refresh(folder / part, copy / part);
  }
  return copy;
}

}  // namespace

fs::path library_path() {
  fs::path library = base::installed_part(kParts[0]);
  if (geteuid() == 0 && !(fits_in_preload(library) && open_to_all(library.parent_path()))) {
    return public_copy(library.parent_path()) / kParts[0];
  }
  if (!fits_in_preload(library))
    base::fail("LD_PRELOAD cannot hold a path with a space or a colon: {}", library.native());
  return library;
}

}  // namespace nearwire::launch
