#include "agent/local/takers.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/epoll.h>
#include <sys/stat.h>

#include <filesystem>
#include <map>
#include <sstream>

#include "agent/channels/channel_file.hpp"
#include "agent/channels/waking.hpp"
#include "agent/common/mapped_file.hpp"
#include "agent/processes/process.hpp"
#include "base/error.hpp"
#include "base/files.hpp"
#include "base/log.hpp"
#include "base/passing.hpp"
#include "protocol/channel/freezing.hpp"
#include "protocol/channel/host.hpp"
#include "protocol/wire/marks.hpp"
#include "protocol/wire/messages.hpp"
#include "protocol/wire/registration.hpp"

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
std::string copy_out(Channel& memory, uint32_t slot, uint32_t side, bool has_departed) {
  for (channel::Ring& ring : memory.slots[slot].ring) {
    channel::seal(ring);
    wake_sleepers(ring.sleeping);
  }
  if ((memory.tenancy(slot, side).state.load() & Tenancy::kIsResending) != 0)
    base::fail("the holder is in the middle of a write");
  channel::Ring& ring = memory.slots[slot].ring[side];
  if (!channel::has_unread(ring)) return {};
  if (has_departed)
    base::fail("the VM's memory may be being copied, and the copy would miss the ring's freezing");
  channel::freeze(ring);
  if ((memory.tenancy(slot, side).state.load() & Tenancy::kIsInCall) != 0)
    base::fail("the holder is in the middle of a call");
  const uint32_t tenancy = memory.tenancy(slot, side).state.fetch_or(Tenancy::kAnswersForUnread);
  channel::View view;
  view.channel = &memory;
  view.mapped_blocks.store(channel::kBlocks);
  std::string bytes;
  const auto keep = [&](const unsigned char* piece, uint32_t size) {
    bytes.append(reinterpret_cast<const char*>(piece), size);
    return size;
  };
  const long result = channel::copy_frozen(view, ring, channel::left_to_reader(ring, tenancy), keep);
  if (result == channel::kNonsense) base::fail("the ring holds nonsense");
  // Otherwise the holder has saved the bytes and freed them meanwhile.
  return result >= 0 ? bytes : "";
}

struct Holder : Process {
  const std::vector<DeviceChannel>& device_channels;  // of any process
};

// Visits each end of a connection in the holder's channels, its peers' under this kernel included, that has
// not left its slot.
template <typename Visit>
void for_each_end(const Holder& holder, Visit visit) {
  const auto visit_sides = [&](Channel& memory, std::initializer_list<uint32_t> sides) {
    for (uint32_t slot = 0, slots = channel::slots_ever_given(memory); slot < slots; ++slot) {
      for (const uint32_t side : sides) {
        if ((memory.tenancy(slot, side).state.load() & Tenancy::kLeft) == 0) visit(memory, slot, side);
      }
    }
  };
  for (const DeviceChannel& each : holder.device_channels) {
    if (each.pid == holder.pid()) visit_sides(each.file->memory(), {each.side});
  }
  for (const auto& memfd : holder.memfds()) {
    const auto name = ChannelName::parse(memfd.name);
    if (!name) continue;
    if (name->layout_version != channel::kLayoutVersion)
      base::fail("the holder is of another release, and may have ring bytes unread");
    if (const auto memory = map_foreign_memfd<Channel>(holder.open(memfd).get()))
      visit_sides(*memory, {0, 1});
  }
}

struct Findings {
  std::string content;
  bool are_sent_safe = true;
};

// A process that is ending loses its memory before its descriptors.
bool still_holds(const Process& holder, int descriptor, int socket) {
  struct stat taken {};
  const bool has_memory = !holder.read("maps").empty();
  const auto held = holder.socket_at(descriptor);
  return has_memory && held && fstat(socket, &taken) == 0 && held->inode == taken.st_ino;
}

// Nothing if the socket has no slot in that process.
std::optional<Findings> unread_bytes_of(const Holder& holder, uint64_t cookie, bool has_departed) {
  std::optional<Findings> found;
  for_each_end(holder, [&](Channel& memory, uint32_t slot, uint32_t side) {
    if (found || memory.tenancy(slot, side).cookie != cookie) return;
    found = {copy_out(memory, slot, side, has_departed), channel::are_sent_bytes_safe(memory, slot, side)};
  });
  return found;
}

// By the inodes of their files.
std::multimap<uint64_t, epoll_event> registrations_in(int set) {
  if (std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", set)) != "anon_inode:[eventpoll]")
    base::fail("the descriptor is neither a socket nor an epoll set");
  std::multimap<uint64_t, epoll_event> found;
  std::istringstream lines(base::read_file(fmt::format("/proc/self/fdinfo/{}", set)));
  for (std::string line; std::getline(lines, line);) {
    if (const auto listed = wire::parse_registration(line))
      found.emplace(listed->inode, epoll_event{listed->events, {.u64 = listed->data}});
  }
  return found;
}

// Seals the rings of the holder's sockets in the set, so that their later bytes wake whoever waits on it.
// Returns the registrations of those that have bytes unread. The holder finds the seals by itself, so nobody
// is woken.
std::string unread_registrations_of(const Holder& holder, int set) {
  const auto registrations = registrations_in(set);
  const Lender lender(holder);
  std::string unread;
  for_each_end(holder, [&](Channel& memory, uint32_t slot, uint32_t side) {
    const Tenancy& tenancy = memory.tenancy(slot, side);
    const int descriptor = tenancy.descriptor.load();
    const auto socket = holder.socket_at(descriptor);
    if (!socket || !registrations.contains(socket->inode) ||
        socket_option<uint64_t>(lender.borrow(descriptor).get(), SO_COOKIE) != tenancy.cookie) {
      return;
    }
    channel::Ring& incoming = memory.slots[slot].ring[side];
    channel::seal(memory.slots[slot].ring[1 - side]);
    if (channel::seal(incoming) == 0 || (incoming.consumed.load() & channel::Ring::kFrozen) != 0) return;
    for (auto [each, end] = registrations.equal_range(socket->inode); each != end; ++each)
      unread.append(reinterpret_cast<const char*>(&each->second), sizeof each->second);
  });
  return unread;
}

// A security module may have refused the taker this mark.
void mark_as_taken(int socket) {
  const struct flock lock { F_RDLCK, SEEK_SET, wire::kOutsideMark.start, 1, 0 };
  fcntl(socket, F_OFD_SETLK, &lock);
}

void answer(int connection, int error, std::span<const int> descriptors) {
  const wire::HandedBack message{.error = error};
  base::send_message(connection, std::as_bytes(std::span(&message, 1)), descriptors, MSG_DONTWAIT);
}

}  // namespace

void answer_taker(int connection, int socket, int holder, int holders_descriptor, bool has_departed,
                  const std::vector<DeviceChannel>& device_channels) try {
  const auto cookie = socket_option<uint64_t>(socket, SO_COOKIE);
  const Holder process{Process(process_behind(holder)), device_channels};
  if (cookie != UINT64_MAX) mark_as_taken(socket);
  const auto found = cookie != UINT64_MAX ? unread_bytes_of(process, cookie, has_departed)
                                          : Findings{unread_registrations_of(process, socket)};
  if (!found && !still_holds(process, holders_descriptor, socket)) return answer(connection, ESRCH, {});
  const auto [bytes, are_sent_safe] = found.value_or(Findings{});
  const base::Descriptor file(
      base::check(memfd_create("nearwire-unread", MFD_CLOEXEC), "cannot make a memfd"));
  if (write(file.get(), bytes.data(), bytes.size()) != std::ssize(bytes))
    base::fail_errno("cannot fill a memfd");
  answer(connection, are_sent_safe ? 0 : wire::HandedBack::kSentAreInDoubt, std::array{file.get()});
} catch (const std::exception& error) {
  log::warning("taking_failed", {{"error", error.what()}});
  answer(connection, EIO, {});
}

}  // namespace nearwire::agent
