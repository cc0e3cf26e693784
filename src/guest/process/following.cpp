#include "guest/process/following.hpp"

#include "guest/link/session.hpp"
#include "guest/process/cookie_index.hpp"
#include "guest/process/hand_back.hpp"
#include "guest/socket/leaving.hpp"
#include "guest/socket/offers.hpp"
#include "guest/sys/signals.hpp"
#include "guest/wait/epoll.hpp"

namespace nearwire::guest {
namespace {

using Kind = File::Kind;
using wire::Reason;

void set_descriptor(File& file, int descriptor) {
  if (file.kind == Kind::kSocket) return change_descriptor(static_cast<Socket&>(file), descriptor);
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
  drop_watches(file, socket.holders.may_be_shared());
  socket.descriptor = -1;
}

// A short call takes no reference, so it is given one here. `release_if_call_is_over` takes that back.
void count_short_call(File& file) {
  if (file.kind != Kind::kSocket || !is_in_short_call(static_cast<Socket&>(file))) return;
  file.users.fetch_add(1);
  static_cast<Socket&>(file).note(Fact::kCloseIsPutOff);
}

// A socket that the program closed during a call may have been passed back since, and have a new record.
Socket* passed_back(File& file) {
  const Holders* holders = file.kind == Kind::kSocket ? &static_cast<Socket&>(file).holders : nullptr;
  return holders != nullptr && holders->may_be_shared() ? socket_with_cookie(holders->cookie()) : nullptr;
}

// With process_lock, which the last user needs.
void release_locked(File& file) {
  if (const int kept = file.descriptor; kept >= 0) {
    finish(file);
    set_file_at(kept, nullptr);
    close_beside(passed_back(file), call_of(SYS_close, kept));
  }
  const Kind kind = file.kind;
  if (kind == Kind::kEpoll) return free_epoll_set(as_set(file));
  file.kind = Kind::kFree;
  if (kind == Kind::kSocket) sockets.give_back(static_cast<Socket&>(file));
}

void lock_and_release(File& file) {
  const Locked locked(process_lock);
  release_locked(file);
}

}  // namespace

void release_if_call_is_over(Socket& socket) {
  if (!socket.has(Fact::kCloseIsPutOff) || is_in_short_call(socket)) return;
  socket.forget(Fact::kCloseIsPutOff);
  if (socket.users.fetch_sub(1) == 1) release_locked(socket);
}

void unfollow(int descriptor, bool is_open) {
  File* file = file_at(descriptor);
  if (file == nullptr || file->kind == Kind::kPrivate) return;
  if (is_open) align_watches(*file);
  set_file_at(descriptor, nullptr);
  if (--file->descriptor_count > 0) {
    if (file->descriptor != descriptor) return;
    int other = 0;
    while (file_at(other) != file) ++other;
    return set_descriptor(*file, other);
  }
  if (file->kind == Kind::kSocket) remove_from_cookie_index(static_cast<Socket&>(*file));
  count_short_call(*file);
  // The kernel keeps a file open for a call under way. The guest's may take several steps, and need a
  // descriptor.
  const int kept = is_open && file->users.load() > 1 ? private_copy(descriptor) : -1;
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
  make_room_for_private(descriptor);
  raise_descriptor_limit(descriptor);
  set_file_at(descriptor, &file);
}

void follow_duplicate(File& file, int descriptor) {
  auto* socket = file.kind == Kind::kSocket ? static_cast<Socket*>(&file) : nullptr;
  if (!make_room_in_table(descriptor)) {
    if (socket == nullptr) return;
    expect_new_holder(*socket);
    bar_from_rings(*socket, Reason::kDescriptors);
    return owe_hand_back(file);
  }
  ++file.descriptor_count;
  raise_descriptor_limit(descriptor);
  set_file_at(descriptor, &file);
}

// The call takes all the process's marks off the socket, those of a thread that has a turn included.
long close_beside(Socket* remaining, const Call& call) {
  constexpr int64_t kPatience = 20 * kMillisecond;
  if (remaining == nullptr) return make(call);
  std::optional<TurnsIfFree> turns;
  const SavedBytes* saved = remaining->saved.load();
  if (saved != nullptr) turns.emplace(*remaining, kPatience);
  const long result = remaining->holders.close_duplicate(call, remaining->descriptor);
  if (saved != nullptr) saved->show_to_takers(remaining->descriptor);
  return result;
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
  add_to_cookie_index(*socket);
  advance(*socket, Event::kOpen);
  return socket;
}

void unfollow_everywhere(const File& file) {
  for (int descriptor = 0; descriptor < descriptor_limit(); ++descriptor) {
    if (file_at(descriptor) == &file) unfollow(descriptor, true);
  }
}

}  // namespace nearwire::guest
