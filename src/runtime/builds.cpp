#include "runtime/builds.hpp"

#include <fcntl.h>
#include <sodium.h>
#include <sys/file.h>

#include <algorithm>
#include <array>

#include "base/error.hpp"
#include "base/files.hpp"
#include "base/paths.hpp"
#include "control/checkpoint.hpp"
#include "front/common/route.hpp"

namespace nearwire::runtime {
namespace {

namespace fs = std::filesystem;

constexpr std::array kMapped{front::kLibraryName, front::kLoaderName};
constexpr char kInImages[] = "nearwire-parts";
constexpr char kOtherBuilds[] = "/var/lib/nearwire/builds";
constexpr char kKeptByUpgrade[] = "nearwire-0.4.0";  // beside the installed parts

// CRIU checks a file's mode too.
bool has_same_parts(const fs::path& saved, const fs::path& folder) {
  return std::ranges::all_of(kMapped, [&](std::string_view name) {
    return fs::status(saved / name).permissions() == fs::status(folder / name).permissions() &&
           base::read_file(saved / name) == base::read_file(folder / name);
  });
}

// The images may be anybody's, so no file from them becomes setuid.
mode_t mode_of(const fs::path& file) {
  return static_cast<mode_t>(fs::status(file).permissions() & fs::perms::all);
}

std::string name_of_build(const fs::path& saved) {
  std::string all;
  for (const std::string_view name : kMapped)
    all += fmt::format("{} {} {}", mode_of(saved / name), fs::file_size(saved / name),
                       base::read_file(saved / name));
  std::array<unsigned char, crypto_hash_sha256_BYTES> hash{};
  crypto_hash_sha256(hash.data(), reinterpret_cast<const unsigned char*>(all.data()), all.size());
  return fmt::format("{:02x}", fmt::join(hash, ""));
}

}  // namespace

void save_parts(const fs::path& parts, const fs::path& images) {
  if (fs::create_directories(images)) fs::permissions(images, fs::perms::owner_all);
  fs::remove_all(images / kInImages);
  fs::create_directory(images / kInImages);
  for (const std::string_view name : kMapped) fs::copy_file(parts / name, images / kInImages / name);
}

fs::path parts_for(const fs::path& images) {
  const fs::path saved = images / kInImages;
  fs::path installed = fs::canonical(base::installed_part(front::kLibraryName).parent_path());
  if (fs::path earlier = installed.parent_path() / kKeptByUpgrade;
      !fs::exists(saved) && !control::Checkpoint::read(images) && fs::exists(earlier / front::kLibraryName))
    return earlier;
  if (!fs::exists(saved) || has_same_parts(saved, installed)) return installed;
  fs::path kept = fs::path(kOtherBuilds) / name_of_build(saved);
  base::make_lockable_folder(kOtherBuilds);
  fs::create_directories(kept);
  fs::permissions(kept, static_cast<fs::perms>(0755));
  // A file that a container has mapped must never be replaced.
  const base::Descriptor lock = base::open_file(kOtherBuilds, O_RDONLY);
  base::check(flock(lock.get(), LOCK_EX), "cannot lock {}", kOtherBuilds);
  for (const std::string_view name : kMapped) {
    if (!fs::exists(kept / name))
      base::replace_file(kept / name, {base::read_file(saved / name)}, mode_of(saved / name));
    fs::permissions(kept / name, static_cast<fs::perms>(mode_of(saved / name)));  // whatever the umask
  }
  return kept;
}

}  // namespace nearwire::runtime
