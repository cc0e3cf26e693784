#include "agent/serial/slices.hpp"

#include "base/error.hpp"

namespace nearwire::agent::serial {

std::shared_ptr<ChannelFile> map_slice(int file, size_t offset) {
  constexpr int kAccess = PROT_READ | PROT_WRITE;
  void* const start =
      mmap(nullptr, sizeof(channel::Channel), kAccess, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  MappedFile<channel::Channel> memory(start == MAP_FAILED ? nullptr : static_cast<channel::Channel*>(start));
  if (!memory || mmap(start, kSliceBytes, kAccess, MAP_SHARED | MAP_FIXED, file, offset) == MAP_FAILED)
    base::fail_errno("cannot map a slice");
  return std::make_shared<ChannelFile>(std::move(memory));
}

}  // namespace nearwire::agent::serial
