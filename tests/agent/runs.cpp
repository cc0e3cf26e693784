#include "runs.hpp"

#include <poll.h>
#include <sys/ioctl.h>

#include <random>

#include "agent/channels/channel_file.hpp"
#include "base/error.hpp"
#include "protocol/channel/recall.hpp"
#include "protocol/channel/writer.hpp"
#include "protocol/wire/recall.hpp"
#include "sockets/options.hpp"

namespace nearwire::test {
namespace {

struct Kernel {
  static long call(long number, auto... arguments) { return syscall(number, arguments...); }
};

}  // namespace

std::string pattern(size_t size) {
  std::minstd_rand random(size);
  std::string bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random() >> 8);
  return bytes;
}

void write_to_ring(const ScriptedGuest::Seat& seat, const base::Descriptor& socket, std::string_view bytes) {
  constexpr size_t kRecordBytes = 1000;
  channel::View view = agent::whole_view(*seat.channel);
  channel::Reader(view, seat.outgoing()).arm(0);
  sockets::set_option(socket.get(), SOL_SOCKET, SO_LINGER, wire::kResetOnClose);
  if (!begin_run(seat.outgoing(), seat.end(), wire::RecallingSocket<Kernel>(socket.get()).given().value()))
    base::fail("the run cannot begin");
  channel::Writer writer(view, seat.outgoing());
  while (!bytes.empty()) {
    const auto draft = writer.reserve(std::min(bytes.size(), kRecordBytes));
    if (!draft) base::fail("the pool is full");
    std::memcpy(writer.bytes_of(draft), bytes.data(), draft.length);
    if (!writer.commit(draft, 0)) base::fail("the ring is closed");
    bytes.remove_prefix(draft.length);
  }
}

void grow_pool(ScriptedGuest& guest, const ScriptedGuest::Seat& seat, uint32_t blocks) {
  const auto is_large = [&] {
    if (seat.channel->free_chunks[blocks - 1].load() != 0) return true;
    guest.send(wire::Grow{.channel = seat.attach.channel});
    return false;
  };
  if (!eventually(is_large)) base::fail("the pool does not grow");
}

std::string read_from_kernel(const base::Descriptor& socket, size_t count) {
  constexpr int kPatienceMs = 10'000;
  std::string all;
  std::array<char, 65536> part;
  for (pollfd readable{socket.get(), POLLIN, 0};
       poll(&readable, 1, all.size() < count ? kPatienceMs : 0) > 0;) {
    const ssize_t size = recv(socket.get(), part.data(), part.size(), MSG_DONTWAIT);
    if (size <= 0) break;
    all.append(part.data(), size);
  }
  return all;
}

bool resets_on_close(const base::Descriptor& socket) {
  const auto value = sockets::get_option<linger>(socket.get(), SOL_SOCKET, SO_LINGER);
  return value.l_onoff != 0 && value.l_linger == 0;
}

}  // namespace nearwire::test
