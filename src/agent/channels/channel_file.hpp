// A channel's memfd, as the agent holds it: by a mapping alone, so that a channel costs no descriptor.
#pragma once

#include <sys/types.h>

#include <array>
#include <atomic>
#include <bitset>
#include <optional>
#include <string>

#include "agent/common/mapped_file.hpp"
#include "base/descriptor.hpp"
#include "protocol/channel/pool.hpp"

namespace nearwire::agent {

// What a channel's memfd is called. Guests can rewrite its content but not its name, and an honest one maps
// only the memfds that an agent made.
struct ChannelName {
  uint32_t layout_version = 0;
  uint64_t id = 0;
  std::array<pid_t, 2> pids{};      // by side
  std::array<uint32_t, 2> lanes{};  // likewise
  uint32_t signer = 0;              // LeaseSigner::id
  std::array<ino_t, 2> netns{};     // by side: the inode of its VM's namespace
  std::array<uint64_t, 2> names{};  // by side, if the guests take its slots by themselves
  bool is_wide = false;             // its families were formed under `wide_families`

  [[nodiscard]] std::string text() const;
  static std::optional<ChannelName> parse(const std::string& text);
};

// A new channel's memfd, all zero. Throws if the kernel has no room.
base::Descriptor make_channel_memfd(const ChannelName& name);

// Tells a hypervisor that the channel at `path` is sealed, in a place that a scribbling guest does not reach.
void mark_sealed(const std::string& path);
bool is_marked_sealed(int memfd);

// The agent maps all of a pool.
channel::View whole_view(channel::Channel& memory);

using BlockSet = std::bitset<channel::kBlocks>;

// Shared with the errands that work on the channel, which may outlive it.
class ChannelFile {
 public:
  // Each takes one of the mappings that vm.max_map_count allows the agent. Its default gives 50,000.
  static size_t most();

  // Throws if the file is unfit, or there are too many.
  explicit ChannelFile(int memfd);
  explicit ChannelFile(MappedFile<channel::Channel> memory);
  ~ChannelFile() { --count; }
  ChannelFile(const ChannelFile&) = delete;
  ChannelFile& operator=(const ChannelFile&) = delete;

  [[nodiscard]] channel::Channel& memory() const { return *memory_; }
  // 0 if the memory is a device's.
  [[nodiscard]] ino_t inode() const { return inode_; }
  // The bytes that have pages, from the file's start to the end of so many blocks.
  [[nodiscard]] int64_t resident_bytes(uint32_t blocks = channel::kBlocks) const;
  // The same, as far as either side says that it has mapped.
  [[nodiscard]] int64_t mapped_resident_bytes() const;
  // Those of the first `slots` that both ends are using.
  [[nodiscard]] size_t connections(uint32_t slots) const;

  // The next three are for errands. Either guest can hold the file's lock for as long as it likes.

  // Gives the block its pages, which are charged to the agent's memory cgroup.
  void fill(const BlockSet& blocks) const;
  // Frees the pages of every other block.
  void punch_all_but(const BlockSet& kept) const;
  void mark_sealed() const;

  // Errands that still refer to some of its slots, which therefore may not be given out again.
  std::atomic<int> slot_errands = 0;
  // An errand is filling or punching blocks, so no other block may be granted or taken back.
  std::atomic<bool> pool_is_changing = false;

 private:
  static inline std::atomic<size_t> count = 0;

  MappedFile<channel::Channel> memory_;
  ino_t inode_ = 0;
};

}  // namespace nearwire::agent
