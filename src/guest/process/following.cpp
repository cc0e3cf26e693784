#include "guest/process/following.hpp"

#include <fcntl.h>

#include "guest/link/session.hpp"
#include "guest/process/identity.hpp"
#include "guest/process/late_close.hpp"
#include "guest/process/pinning.hpp"
#include "guest/process/reserved_numbers.hpp"
#include "guest/socket/leaving.hpp"
#include "guest/socket/offers.hpp"
#include "guest/socket/other_file.hpp"
#include "guest/sys/number_reuse.hpp"
#include "guest/sys/signals.hpp"
#include "guest/wait/epoll.hpp"

namespace nearwire::guest {
namespace {

using Kind = File::Kind;
using wire::Reason;

File parked_file{0, Kind::kPrivate, Path::kSlow, false, false, -1, 0, {}, {}, nullptr};

template <typename Close>
void unpark(Socket& socket, Close close) {
  uint64_t cookie = std::exchange(socket.parked_cookie, 0);
  if (cookie != 0 && socket.descriptor >= 0) cookie = cookie_of(socket.descriptor);  // it may be restored
  for (int descriptor = 0; cookie != 0 && descriptor < descriptor_limit(); ++descriptor) {
    if (!is_parked(descriptor) || cookie_of(descriptor) != cookie) continue;
    set_file_at(descriptor, nullptr);
    close(call_of(SYS_close, descriptor));
  }
}

long close_and_mark_again(Socket& remaining, const Call& call) {
  return remaining.holders.close_duplicate(call, remaining.descriptor);
}

void set_descriptor(File& file, int descriptor) {
  if (file.kind == Kind::kSocket) {
    note_new_descriptor(static_cast<Socket&>(file));
    return change_descriptor(static_cast<Socket&>(file), descriptor);
  }
  change_descriptor(as_set(file), descriptor);
  set_path(file, file.path);
}

// All that must happen while the kernel's file is still open.
void finish(File& file) {
  if (file.kind == Kind::kEpoll) {
    drop_watches(file, false);
    return set_descriptor(file, -1);
  }
  auto& socket = static_cast<Socket&>(file);
  close_socket(socket);
  unpark(socket, make);
  if ((socket.has(Fact::kMayBeOnLoan) || socket.has(Fact::kLeftBusySlot)) && file.watches != nullptr &&
      socket.holders.census(socket.descriptor) == Census::kAlone)
    remove_registrations(socket);
  drop_watches(file, socket.holders.may_be_shared());
  socket.descriptor = -1;
}

// A short call takes no reference, so it is given one here. `release_if_call_is_over` takes that back.
void count_short_call(File& file) {
  if (file.kind != Kind::kSocket || !is_in_short_call(static_cast<Socket&>(file))) return;
  file.users.fetch_add(1);
  static_cast<Socket&>(file).note(Fact::kCloseIsPutOff);
}

Holders* holders_with_relatives(File& file) {
  Holders* holders = file.kind == Kind::kSocket ? &static_cast<Socket&>(file).holders : nullptr;
  return holders != nullptr && holders->has_relatives() ? holders : nullptr;
}

// A socket that the program closed during a call may have been passed back since, and have a new record.
Socket* passed_back(File& file, int kept) {
  const Holders* holders = file.kind == Kind::kSocket ? &static_cast<Socket&>(file).holders : nullptr;
  return holders != nullptr && holders->may_be_shared() ? socket_with_cookie(cookie_of(kept)) : nullptr;
}

// With process_lock, which the last user needs.
void release_locked(File& file, LateClose* late = nullptr) {
  if (const int kept = file.descriptor; kept >= 0) {
    finish(file);
    set_file_at(kept, nullptr);
    Socket* const remaining = passed_back(file, kept);
    if (late != nullptr) late->keep(kept);
    close_beside(remaining, call_of(SYS_close, kept));
  }
  const Kind kind = file.kind;
  if (kind == Kind::kEpoll) return free_epoll_set(as_set(file));
  file.kind = Kind::kFree;
  if (kind == Kind::kSocket) sockets.give_back(static_cast<Socket&>(file));
}

void lock_and_release(File& file) {
  LateClose late;
  const Locked locked(process_lock);
  release_locked(file, &late);
}

}  // namespace

void release_if_call_is_over(Socket& socket) {
  if (!socket.has(Fact::kCloseIsPutOff) || is_in_short_call(socket)) return;
  socket.forget(Fact::kCloseIsPutOff);
  if (socket.users.fetch_sub(1) == 1) release_locked(socket);
}

void unfollow(int descriptor, bool is_open, File* stand_in) {
  if (is_open) OtherFile::try_to_give_back_number(descriptor, Deadline::kNever);
  File* file = file_at(descriptor);
  if (file == nullptr || file == &closing_file || file->kind == Kind::kPrivate) return;
  if (is_open) align_watches(*file);
  set_file_at(descriptor, stand_in);
  const bool may_be_in_call = !file->is_held_back || file->path != Path::kDirect;
  if (file->kind == Kind::kSocket && *channel::single_threaded == 0) note_closed_number();
  // The kernel keeps a socket open for a call under way, but the close takes this process's mark off it. A
  // relative must not conclude that it is the only holder.
  Holders* const family = is_open ? holders_with_relatives(*file) : nullptr;
  if (family != nullptr && may_be_in_call && is_noted(descriptor)) family->disown(descriptor);
  if (--file->descriptor_count > 0) {
    if (file->descriptor != descriptor) return;
    int other = 0;
    while (file_at(other) != file) ++other;
    return set_descriptor(*file, other);
  }
  if (file->kind == Kind::kSocket) end_identity(static_cast<Socket&>(*file), is_open ? descriptor : -1);
  count_short_call(*file);
  // The kernel keeps a file open for a call under way. The guest's may take several steps, and need a
  // descriptor.
  const int kept = is_open && file->users.load() > 1 ? private_copy(descriptor) : -1;
  if (family != nullptr && kept < 0 && file->users.load() > 1) family->disown(descriptor);
  if (kept >= 0 || !is_open) set_descriptor(*file, kept);
  if (kept < 0) finish(*file);
  if (file->users.fetch_sub(1) == 1) release_locked(*file);
}

void follow(File& file, Kind kind, int descriptor) {
  after_last_user = lock_and_release;
  file.kind = kind;
  file.path = Path::kSlow;
  file.descriptor = descriptor;
  file.descriptor_count = 1;
  file.users.store(1);
  raise_descriptor_limit(descriptor);
  before_new_number(file, descriptor);
  set_file_at(descriptor, &file);
}

void follow_duplicate(File& file, int descriptor) {
  auto* socket = file.kind == Kind::kSocket ? static_cast<Socket*>(&file) : nullptr;
  if (!make_room_in_table(descriptor)) {
    if (socket == nullptr) return;
    expect_new_holder(*socket);
    bar_from_rings(*socket, Reason::kDescriptors);
    return owe_hand_over(file);
  }
  if (socket != nullptr) socket->holders.forget_claim();
  before_duplicate_number();
  ++file.descriptor_count;
  raise_descriptor_limit(descriptor);
  set_file_at(descriptor, &file);
}

long close_beside(Socket* remaining, const Call& call) {
  if (remaining == nullptr) return make(call);
  await_fresh_descriptors(*remaining, Deadline::kNever);
  return close_and_mark_again(*remaining, call);
}

void close_or_park(Socket& remaining, int descriptor) {
  if (await_fresh_descriptors(remaining, 0))
    return static_cast<void>(close_and_mark_again(remaining, call_of(SYS_close, descriptor)));
  sys(SYS_fcntl, descriptor, F_SETFD, FD_CLOEXEC);
  set_file_at(descriptor, &parked_file);
  remaining.parked_cookie = cookie_of(descriptor);
}

bool is_parked(int descriptor) {
  return file_at(descriptor) == &parked_file;
}

void close_parked(Socket& socket) {
  if (socket.parked_cookie != 0 && await_fresh_descriptors(socket, 0))
    unpark(socket, [&](const Call& call) { close_and_mark_again(socket, call); });
}

void forget_calls_under_way() {
  OtherFile::forget_all();
  forget_claims();
  for (Socket& socket : sockets) {
    if (socket.parked_cookie != 0) unpark(socket, make);
    if (socket.acceptors != 0) close_private(socket.acceptors_copy), socket.acceptors = 0;
  }
}

bool may_follow_descriptors() {
  return process_barrier() != Reason::kSeccomp && process_barrier() != Reason::kShared;
}

bool follows_descriptors() {
  return signals_taken_over() && may_follow_descriptors();
}

Socket* follow_socket(int descriptor, uint64_t cookie, Holders::Start start) {
  unfollow(descriptor, false);
  Socket* socket =
      may_follow_descriptors() && make_room_in_table(descriptor) ? new_socket(cookie, start) : nullptr;
  if (socket == nullptr) return nullptr;
  follow(*socket, Kind::kSocket, descriptor);
  begin_identity(*socket);
  advance(*socket, Event::kOpen);
  return socket;
}

void unfollow_everywhere(const File& file) {
  for (int descriptor = 0; descriptor < descriptor_limit(); ++descriptor) {
    if (file_at(descriptor) == &file) unfollow(descriptor, true);
  }
}

}  // namespace nearwire::guest
