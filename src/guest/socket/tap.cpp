#include "guest/socket/tap.hpp"

#include "guest/link/notices.hpp"
#include "guest/link/session.hpp"
#include "guest/link/tap.hpp"

namespace nearwire::guest {
namespace {

// Unlike getpeername, SO_PEERNAME answers after the connection has closed.
bool describe(int descriptor, wire::TapRecord& record) {
  socklen_t size = sizeof record.local;
  record.cookie = cookie_of(descriptor);
  return sys(SYS_getsockname, descriptor, &record.local, &size) == 0 && size <= sizeof record.remote &&
         sys(SYS_getsockopt, descriptor, SOL_SOCKET, SO_PEERNAME, &record.remote, &size) == 0;
}

bool has_wanted_port(const wire::TapRecord& record) {
  const uint16_t port = __builtin_bswap16(tap->port.load());
  return port == 0 || record.local.sin6_port == port || record.remote.sin6_port == port;
}

// False if there is no room.
bool append(wire::TapRecord record, Transfer& transfer, size_t position) {
  const uint64_t written = tap->written.load();
  if (written + record.span() - tap->read.load() > wire::Tap::kCapacity ||
      written % wire::Tap::kCapacity + record.span() > tap->filled.load())
    return false;
  unsigned char* const place = tap->records + written % wire::Tap::kCapacity;
  if (record.kept != 0 && !transfer.show(position, {place + sizeof record, record.kept})) record.kept = 0;
  __builtin_memcpy(place, &record, sizeof record);
  tap->written.store_release(written + record.span());
  return true;
}

// False if the tap has lapsed.
bool try_to_record(Socket& socket, Transfer& transfer, size_t count, wire::TapRecord& record) {
  const InTurn turn(socket, record.is_write != 0 ? socket.out.turn : socket.in.turn);
  const bool is_described = describe(socket.descriptor, record);
  const Locked locked(tap_lock);
  if (!tap_is_live()) return false;
  if (!is_described) return tap->dropped_bytes.fetch_add(count), true;
  if (!has_wanted_port(record)) return true;
  TapMemory::Progress& progress = tap->sockets[socket.index()];
  if (progress.cookie != record.cookie) progress = {record.cookie, {}};
  const bool skips_bytes = tap->skips_bytes.load() != 0;
  for (size_t position = 0; position < count; position += record.length) {
    record.length = skips_bytes ? count - position : std::min<size_t>(count - position, record.kMostBytes);
    record.kept = skips_bytes ? 0 : record.length;
    record.offset = progress.moved[record.is_write];
    progress.moved[record.is_write] += record.length;
    if (!append(record, transfer, position)) tap->dropped_bytes.fetch_add(record.length);
  }
  return true;
}

}  // namespace

void update_tap(bool is_wanted) {
  const bool has_tap = renew_tap(is_wanted && process_barrier() != wire::Reason::kSeccomp);
  if (has_tap == is_tapped.load()) return;
  is_tapped.store(has_tap);
  for (Socket& socket : sockets) {
    if (socket.kind == File::Kind::kSocket) set_path(socket, socket.path);
  }
}

void record_transfer(Socket& socket, Transfer& transfer, size_t count, bool is_write, uint64_t began) {
  if (in_vfork_child(front::this_thread())) return;  // it may be killed with the lock
  wire::TapRecord record{};
  record.counter = began != 0 ? began : __builtin_ia32_rdtsc();
  record.is_write = is_write ? 1 : 0;
  record.has_dialled = socket.holders.dials() ? 1 : 0;
  handle_agent_notices();
  if (try_to_record(socket, transfer, count, record)) return;
  const Locked locked(process_lock);
  update_tap(false);
}

}  // namespace nearwire::guest
