#include "lab/hypervisor/copy.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <array>
#include <cstddef>
#include <string>

#include "base/error.hpp"
#include "protocol/channel/layout.hpp"

namespace nearwire::lab {
namespace {

using channel::Channel;

constexpr off_t kPage = 4096;
constexpr off_t kPool = offsetof(Channel, pool);

template <typename Value>
Value read_at(int file, off_t offset) {
  Value value{};
  base::check(pread(file, &value, sizeof value, offset), "reading a channel");
  return value;
}

struct stat examine(int channel) {
  struct stat file {};
  base::check(fstat(channel, &file), "examining a channel");
  return file;
}

using FreeMap = std::array<uint64_t, channel::kBlocks>;

// A writer that is frozen half-way through has taken its chunks, and unread ones stay taken until this VM
// reads them. So the map cannot come to hide anything that this VM needs.
bool in_use(const FreeMap& free_chunks, off_t page) {
  if (page < kPool || page >= static_cast<off_t>(sizeof(Channel))) return true;
  constexpr uint64_t kPageMask = (uint64_t{1} << (kPage / channel::kChunkBytes)) - 1;
  const auto chunk = (page - kPool) / channel::kChunkBytes;
  return (~free_chunks[chunk / channel::kChunksPerBlock] >> (chunk % channel::kChunksPerBlock) & kPageMask) !=
         0;
}

void copy_range(int from, int to, off_t start, off_t end) {
  for (off_t source = start, target = start; source < end;) {
    if (base::check(copy_file_range(from, &source, to, &target, end - source, 0), "copying a channel") == 0)
      return;
  }
}

}  // namespace

void require_sealed(int channel, std::string_view name) {
  // The other side can scribble over the header, so the agent also marks the file's mode.
  if ((examine(channel).st_mode & S_ISVTX) != 0) return;
  // One that was never enabled has no connection, and no agent that confirmed the departure will give it one.
  constexpr uint32_t kHarmless = channel::Header::kSealed | channel::Header::kDisabled;
  if ((read_at<uint32_t>(channel, offsetof(channel::Header, state)) & kHarmless) == 0) {
    base::fail("{} is not sealed, so a copy could lose bytes", name);
  }
}

base::Descriptor make_memfd(std::string_view name) {
  return base::Descriptor(base::check(
      memfd_create(std::string(name).c_str(), MFD_CLOEXEC | MFD_ALLOW_SEALING), "making a memfd"));
}

uint64_t copy_channel(int channel, std::string_view name, int copy) {
  base::check(ftruncate(copy, examine(channel).st_size), "sizing a channel's copy");
  base::check(fchmod(copy, DEFFILEMODE | S_ISVTX), "marking a channel's copy");
  base::check(fcntl(copy, F_ADD_SEALS, F_SEAL_GROW | F_SEAL_SHRINK | F_SEAL_SEAL),
              "sealing a channel's copy");

  // A channel's name gives its layout. In one that is not known here, no page is taken to be free.
  const bool known = name.starts_with(fmt::format("{}:{}:", channel::kMemfdPrefix, channel::kLayoutVersion));
  const auto free_chunks = known ? read_at<FreeMap>(channel, offsetof(Channel, free_chunks)) : FreeMap{};
  uint64_t copied = 0;
  for (off_t page = 0; (page = lseek(channel, page, SEEK_DATA)) >= 0;) {
    const off_t hole = base::check(lseek(channel, page, SEEK_HOLE), "examining a channel");
    while (page < hole) {
      const off_t start = page;
      while (page < hole && in_use(free_chunks, page)) page += kPage;
      copy_range(channel, copy, start, page);
      copied += page - start;
      while (page < hole && !in_use(free_chunks, page)) page += kPage;
    }
  }
  if (errno != ENXIO) base::fail_errno("examining a channel");
  return copied;
}

}  // namespace nearwire::lab
