#include "agent/channels/channel_file.hpp"

#include <sys/stat.h>

#include <algorithm>
#include <sstream>

#include "base/error.hpp"
#include "base/files.hpp"

namespace nearwire::agent {
namespace {

using channel::Channel;
using channel::kBlockBytes;

constexpr size_t kPage = 4096;

unsigned char* block_at(Channel& memory, uint32_t block) {
  return memory.pool[size_t{block} * channel::kChunksPerBlock];
}

// One call for each run of blocks, as each call flushes the TLBs of all who have them mapped.
void advise(Channel& memory, const BlockSet& blocks, int advice) {
  for (uint32_t first = 0; first < channel::kBlocks;) {
    uint32_t end = first;
    while (end < channel::kBlocks && blocks[end]) ++end;
    if (end > first) madvise(block_at(memory, first), size_t{end - first} * kBlockBytes, advice);
    first = end + 1;
  }
}

}  // namespace

std::string ChannelName::text() const {
  return fmt::format("{}:{}:{}:{}:{}:{}:{}:{}:{:d}", channel::kMemfdPrefix, layout_version, id,
                     fmt::join(pids, ":"), fmt::join(lanes, ":"), signer, fmt::join(netns, ":"),
                     fmt::join(names, ":"), is_wide);
}

std::optional<ChannelName> ChannelName::parse(const std::string& text) {
  std::string words = text;
  std::ranges::replace(words, ':', ' ');
  std::istringstream fields(words);
  std::string prefix;
  ChannelName name;
  fields >> prefix >> name.layout_version >> name.id >> name.pids[0] >> name.pids[1];
  if (!fields || prefix != channel::kMemfdPrefix) return std::nullopt;
  fields >> name.lanes[0] >> name.lanes[1] >> name.signer >> name.netns[0] >> name.netns[1];
  fields >> name.names[0] >> name.names[1] >> name.is_wide;
  return name;
}

base::Descriptor make_channel_memfd(const ChannelName& name) {
  base::Descriptor memfd(base::check(memfd_create(name.text().c_str(), MFD_CLOEXEC | MFD_ALLOW_SEALING),
                                     "cannot make a channel"));
  base::check(ftruncate(memfd.get(), sizeof(Channel)), "cannot size a channel");
  base::check(fcntl(memfd.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL),
              "cannot seal a memfd");
  return memfd;
}

void mark_sealed(const std::string& path) {
  // With vm.memfd_noexec, a mode that let anyone execute the file would be refused.
  chmod(path.c_str(), DEFFILEMODE | S_ISVTX);
}

bool is_marked_sealed(int memfd) {
  struct stat file {};
  return fstat(memfd, &file) == 0 && (file.st_mode & S_ISVTX) != 0;
}

channel::View whole_view(Channel& memory) {
  channel::View view{&memory, {}};
  view.mapped_blocks.store(channel::kBlocks);
  return view;
}

size_t ChannelFile::most() {
  static const size_t most = std::stoul(base::read_file("/proc/sys/vm/max_map_count")) * 50'000 / 65'530;
  return most;
}

ChannelFile::ChannelFile(int memfd) : ChannelFile(map_foreign_memfd<Channel>(memfd)) {
  if (struct stat status{}; fstat(memfd, &status) == 0) inode_ = status.st_ino;
}

ChannelFile::ChannelFile(MappedFile<Channel> memory) : memory_(std::move(memory)) {
  if (!memory_ || count >= most()) base::fail("cannot map a channel beside {} others", count.load());
  madvise(memory_.get(), sizeof(Channel), MADV_DONTDUMP);
  ++count;
}

int64_t ChannelFile::resident_bytes(uint32_t blocks) const {
  std::array<unsigned char, sizeof(Channel) / kPage> pages;
  const size_t bytes = offsetof(Channel, pool) + size_t{std::min(blocks, channel::kBlocks)} * kBlockBytes;
  if (mincore(memory_.get(), bytes, pages.data()) != 0) return 0;
  return std::count_if(pages.begin(), pages.begin() + bytes / kPage,
                       [](auto page) { return (page & 1) != 0; }) *
         int64_t{kPage};
}

int64_t ChannelFile::mapped_resident_bytes() const {
  const channel::Header& header = memory_->header;
  return resident_bytes(std::max(header.mapped_blocks[0].load(), header.mapped_blocks[1].load()));
}

size_t ChannelFile::connections(uint32_t slots) const {
  const auto in_use = [this](uint32_t slot, int side) {
    return memory_->end(slot, side).hold.load() == channel::Hold::kAttached;
  };
  size_t used = 0;
  for (uint32_t slot = 0; slot < slots; ++slot) used += in_use(slot, 0) && in_use(slot, 1) ? 1 : 0;
  return used;
}

void ChannelFile::fill(const BlockSet& blocks) const {
  advise(*memory_, blocks, MADV_POPULATE_WRITE);
  // The pages stay in the file. A killed worker would have to unmap them before its successor could start.
  advise(*memory_, blocks, MADV_DONTNEED);
}

void ChannelFile::punch_all_but(const BlockSet& kept) const {
  memory_->grants.unfinished.fetch_add(channel::Grants::kFreeing);
  advise(*memory_, ~kept, MADV_REMOVE);
  memory_->grants.unfinished.fetch_sub(channel::Grants::kFreeing);
}

void ChannelFile::mark_sealed() const {
  const auto start = reinterpret_cast<uintptr_t>(memory_.get());
  agent::mark_sealed(fmt::format("/proc/self/map_files/{:x}-{:x}", start, start + sizeof(Channel)));
}

}  // namespace nearwire::agent
