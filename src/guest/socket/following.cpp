#include "guest/socket/following.hpp"

#include "guest/link/session.hpp"
#include "guest/socket/attachment.hpp"
#include "guest/socket/lost_bytes.hpp"
#include "guest/socket/offers.hpp"
#include "guest/wait/epoll.hpp"
#include "guest/wait/epoll_bells.hpp"
#include "guest/wait/epoll_lag.hpp"
#include "guest/wait/epoll_origin.hpp"
#include "guest/wait/epoll_sharing.hpp"

namespace nearwire::guest {

Slab<Socket, wire::Mailbox::kSockets> sockets;

namespace {

using Kind = File::Kind;
using wire::Reason;

void set_descriptor(File& file, int descriptor) {
  if (file.kind == Kind::kEpoll) {
    const Locked locked(static_cast<EpollSet&>(file).lock);
    file.descriptor = descriptor;
    return;
  }
  auto& socket = static_cast<Socket&>(file);
  const BothLocked locked(socket);
  socket.descriptor = descriptor;
  socket.offering.epoch = 0;  // the agent knows an offer by its descriptor
  if (socket.slot.load() != nullptr)
    socket.mapping->shared->tenancy(socket.slot_index, socket.side).descriptor.store(descriptor);
  fill_record(socket);
}

// All that must happen while the kernel's file is still open.
void finish(File& file) {
  const bool is_socket = file.kind == Kind::kSocket;
  if (is_socket) {
    before_child_closes(static_cast<Socket&>(file));
    detach(static_cast<Socket&>(file), Cause::kClose);
    end_doubt(static_cast<Socket&>(file));
    tell_relatives_of_close(static_cast<Socket&>(file));
    if (static_cast<Socket&>(file).residue.load() != nullptr) drop_residue(static_cast<Socket&>(file));
  }
  drop_watches(file, is_socket && may_be_shared(static_cast<Socket&>(file)));
  set_descriptor(file, -1);
}

void free_epoll_set(EpollSet& set) {
  empty_epoll_set(set);
  close_own_sets(set);
  stop_sharing(set);
  drop_index(set);
}

// With process_lock, which the last user needs.
void release_locked(File& file) {
  if (int kept = file.descriptor; kept >= 0) {
    finish(file);
    close_private(kept);
  }
  const Kind kind = file.kind;
  if (kind == Kind::kEpoll) free_epoll_set(static_cast<EpollSet&>(file));
  file.kind = Kind::kFree;
  if (kind == Kind::kEpoll) epoll_sets.give_back(static_cast<EpollSet&>(file));
  if (kind == Kind::kSocket) sockets.give_back(static_cast<Socket&>(file));
}

}  // namespace

void drop_residue(Socket& socket) {
  const BothLocked locked(socket);
  if (Residue* residue = socket.residue.exchange(nullptr)) residue->unmap();
}

void unfollow(int descriptor, bool is_open) {
  File* file = file_at(descriptor);
  if (file == nullptr || file->kind == Kind::kPrivate) return;
  if (is_open && file->watches != nullptr) end_lag(*file);
  set_file_at(descriptor, nullptr);
  if (--file->descriptor_count > 0) {
    if (file->descriptor != descriptor) return;
    int other = 0;
    while (file_at(other) != file) ++other;
    set_descriptor(*file, other);
    return set_path(*file, file->path);
  }
  // The kernel keeps a file open for a call under way. The guest's may take several steps, and need a
  // descriptor.
  const int kept = is_open && file->users.load() > 1 ? private_copy(descriptor) : -1;
  if (kept >= 0 || !is_open) set_descriptor(*file, kept);
  if (kept < 0) finish(*file);
  if (file->users.fetch_sub(1) == 1) release_locked(*file);
}

void follow(File& file, Kind kind, int descriptor) {
  file.kind = kind;
  file.path = Path::kSlow;
  file.descriptor = descriptor;
  file.descriptor_count = 1;
  file.users.store(1);
  make_room_for_private(descriptor);
  raise_descriptor_limit(descriptor);
  set_file_at(descriptor, &file);
}

Socket* follow_socket(int descriptor, bool inherited) {
  unfollow(descriptor, false);
  const bool wanted =
      descriptor >= kFirstFollowed && process_barrier() != Reason::kSeccomp && make_room_in_table(descriptor);
  Socket* socket = wanted && map_mailbox() ? sockets.take() : nullptr;
  if (socket == nullptr) return nullptr;
  socket->in.tcp = socket->out.tcp = {};
  socket->out.tcp_under_way = 0;
  socket->throttled.store_release(false);
  socket->keeps_own_name.store_release(false);
  socket->error.store(0);
  socket->nonblocking = socket->listening = socket->shut_for_reading = socket->reports_queue =
      socket->has_failed = false;
  begin_offering(*socket, inherited);
  follow(*socket, Kind::kSocket, descriptor);
  record_of(*socket) = {};
  fill_record(*socket);
  return socket;
}

void unfollow_everywhere(const File& file) {
  for (int descriptor = 0; descriptor < descriptor_limit(); ++descriptor) {
    if (file_at(descriptor) == &file) unfollow(descriptor, true);
  }
}

void release(File& file) {
  if (file.users.fetch_sub(1) != 1) return;
  const Locked locked(process_lock);
  release_locked(file);
}

}  // namespace nearwire::guest
