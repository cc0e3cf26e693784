#include "agent/channels/unread.hpp"

#include <fmt/format.h>

#include "agent/channels/channel_file.hpp"
#include "agent/channels/mapped_file.hpp"
#include "agent/channels/sealing.hpp"
#include "agent/vms/process.hpp"
#include "base/error.hpp"
#include "base/files.hpp"
#include "base/log.hpp"
#include "base/passing.hpp"
#include "protocol/channel/heir.hpp"
#include "protocol/channel/host.hpp"
#include "protocol/wire/messages.hpp"

namespace nearwire::agent {
namespace {

using channel::Channel;
using channel::Tenancy;

pid_t process_behind(int pidfd) {
  constexpr std::string_view kField = "\nPid:\t";
  const std::string info = base::read_file(fmt::format("/proc/self/fdinfo/{}", pidfd));
  const size_t field = info.find(kField);
  if (field == std::string::npos) base::fail("the descriptor is not a pidfd");
  return std::stoi(info.substr(field + kField.size()));
}

// The position is frozen first, so the holder too will go on from the copy (guest/socket/saved_bytes.hpp).
std::string copy_out(Channel& memory, uint32_t slot, uint32_t side) {
  for (channel::Ring& ring : memory.slots[slot].ring) {
    channel::seal(ring);
    wake_sleepers(ring.sleeping);
  }
  channel::Ring& ring = memory.slots[slot].ring[side];
  if (!channel::has_unread(ring)) return {};
  channel::freeze(ring);
  memory.tenancy(slot, side).state.fetch_or(Tenancy::kAnswersForUnread);
  channel::View view;
  view.channel = &memory;
  view.mapped_blocks.store(channel::kBlocks);
  std::string bytes;
  const auto keep = [&](const unsigned char* piece, uint32_t size) {
    bytes.append(reinterpret_cast<const char*>(piece), size);
    return size;
  };
  const long result = channel::read_as_heir(view, ring, SIZE_MAX, true, keep);
  if (result == channel::kNonsense) base::fail("the ring holds nonsense");
  // Otherwise the holder has saved the bytes and freed them meanwhile.
  return result >= 0 ? bytes : "";
}

std::string unread_bytes_of(const Process& holder, uint64_t cookie) {
  for (const auto& memfd : holder.memfds()) {
    const auto name = ChannelName::parse(memfd.name);
    if (!name || name->layout_version != channel::kLayoutVersion) continue;
    const auto memory = map_foreign_memfd<Channel>(holder.open(memfd).get());
    // Slots are given out from the lowest, and each keeps a cookie for good.
    for (uint32_t slot = 0; memory && slot < channel::kSlots && memory->tenancy(slot, 0).cookie != 0;
         ++slot) {
      for (const uint32_t side : {0U, 1U}) {
        const Tenancy& tenancy = memory->tenancy(slot, side);
        if (tenancy.cookie == cookie && (tenancy.state.load() & Tenancy::kLeft) == 0)
          return copy_out(*memory, slot, side);
      }
    }
  }
  return {};
}

void answer(int connection, int error, std::span<const int> descriptors) {
  const wire::HandedBack message{.error = error};
  base::send_message(connection, std::as_bytes(std::span(&message, 1)), descriptors, MSG_DONTWAIT);
}

}  // namespace

void answer_taker(int connection, int socket, int holder) try {
  const auto cookie = socket_option<uint64_t>(socket, SO_COOKIE);
  if (cookie == UINT64_MAX) base::fail("the descriptor is not a socket");
  const std::string bytes = unread_bytes_of(Process(process_behind(holder)), cookie);
  const base::Descriptor file(
      base::check(memfd_create("nearwire-unread", MFD_CLOEXEC), "cannot make a memfd"));
  if (write(file.get(), bytes.data(), bytes.size()) != std::ssize(bytes))
    base::fail_errno("cannot fill a memfd");
  answer(connection, 0, std::array{file.get()});
} catch (const std::exception& error) {
  log::warning("taking_failed", {{"error", error.what()}});
  answer(connection, EIO, {});
}

}  // namespace nearwire::agent
