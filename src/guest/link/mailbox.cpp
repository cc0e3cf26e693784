#include "guest/link/mailbox.hpp"

#include <fcntl.h>

#include "guest/link/growable.hpp"
#include "guest/link/mapping.hpp"
#include "guest/link/notices.hpp"
#include "guest/link/tap.hpp"
#include "guest/sys/descriptors.hpp"
#include "guest/sys/standard_numbers.hpp"
#include "protocol/wire/messages.hpp"

namespace nearwire::guest {

constinit MailboxPage mailbox_page{};
constinit SocketRecords socket_records{};

namespace {

using wire::Mailbox;

constexpr uint32_t kRecordsPlace = kMaxMappings;  // the channels have the places before it
static_assert(Mailbox::kSockets * sizeof(wire::SocketRecord) <= kMostGrowableBytes);

int mailbox_file = -1;
size_t record_bytes;  // mapped at `socket_records.first`
Atomic<uint32_t> threads;
// Sharing the mailbox replaces its page, and would lose what other threads add to it meanwhile. So until
// then they count here.
Atomic<bool> mailbox_is_shared;
PrivateAtomic<uint64_t> early_tcp_bytes;

void move_early_bytes() {
  totals().tcp_bytes.fetch_add(early_tcp_bytes.exchange(0));
}

wire::Totals uncounted() {
  wire::Totals sum{};
  for (const wire::Totals& shard : mailbox->totals) {
    sum.ring_bytes.fetch_add(shard.ring_bytes.load());
    sum.tcp_bytes.fetch_add(shard.tcp_bytes.load());
  }
  sum.ring_bytes.fetch_sub(mailbox->counted.ring_bytes.load());
  sum.tcp_bytes.fetch_sub(mailbox->counted.tcp_bytes.load());
  return sum;
}

bool size_file(size_t for_records) {
  const size_t bytes = Mailbox::kBytes + for_records;
  return file_may_hold(bytes) && sys(SYS_ftruncate, mailbox_file, bytes) == 0;
}

// Doubles the room for records.
bool grow_records() {
  const size_t bytes = record_bytes == 0 ? kPageBytes : 2 * record_bytes;
  if (mailbox_file < 0 || bytes > kMostGrowableBytes || !size_file(bytes)) return false;
  if (record_bytes == 0) {
    socket_records.first =
        static_cast<wire::SocketRecord*>(map_growable(mailbox_file, Mailbox::kBytes, bytes, kRecordsPlace));
    if (socket_records.first == nullptr) return false;
  } else if (!lengthen(socket_records.first, record_bytes, bytes)) {
    return false;
  }
  record_bytes = bytes;
  socket_records.count.store(bytes / sizeof(wire::SocketRecord));
  return true;
}

// Other threads may be using the records of an earlier memfd, so the new one's take their place.
bool replace_records() {
  return record_bytes == 0 || map_growable(mailbox_file, Mailbox::kBytes, record_bytes, kRecordsPlace,
                                           socket_records.first) != nullptr;
}

}  // namespace

uint32_t thread_number() {
  Thread& thread = front::this_thread();
  if (thread.number == 0) thread.number = threads.fetch_add(1) + 1;
  return thread.number;
}

void add_tcp_bytes(size_t bytes) {
  if (mailbox_is_shared.load()) {
    totals().tcp_bytes.fetch_add(bytes);
    if (thread_number() < kOwnShards) front::this_thread().tcp_bytes_at = &totals().tcp_bytes;
    return;
  }
  early_tcp_bytes.fetch_add(bytes);
  if (mailbox_is_shared.load()) move_early_bytes();
}

wire::SocketRecord& open_record(uint32_t index) {
  while (index >= socket_records.count.load()) {
    if (!grow_records()) return socket_records.unseen;
  }
  if (mailbox->socket_limit.load() <= index) mailbox->socket_limit.store(index + 1);
  return socket_records.first[index];
}

int share_mailbox() {
  if (mailbox_file >= 0) return mailbox_file;
  mailbox_file =
      make_private(open_own(SYS_memfd_create, wire::kMailboxName, MFD_CLOEXEC | MFD_ALLOW_SEALING));
  const wire::Totals carried = uncounted();
  const uint32_t reason = mailbox->reason.load();
  const uint32_t pending = mailbox->notices.load();
  if (mailbox_file < 0 || !size_file(record_bytes) ||
      sys(SYS_fcntl, mailbox_file, F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_SEAL) != 0 || !replace_records() ||
      map_memory(Mailbox::kBytes, MAP_SHARED, mailbox_file, mailbox) == nullptr) {
    close_private(mailbox_file);
    return -1;
  }
  mailbox->wire_version = wire::kVersion;
  mailbox->reason.store(reason);
  totals().ring_bytes.fetch_add(carried.ring_bytes.load());
  totals().tcp_bytes.fetch_add(carried.tcp_bytes.load());
  mailbox_is_shared.store(true);
  move_early_bytes();
  // A thread without the lock may have posted kFins in the old page just now.
  post_notice(pending | Mailbox::kSocketNews | Mailbox::kRecordsLost);
  return mailbox_file;
}

void close_mailbox_file() {
  close_private(mailbox_file);
}

void forget_mailbox() {
  close_private(mailbox_file);
  if (early_tcp_bytes.load() != 0) early_tcp_bytes.store(0);
  if (!mailbox_is_shared.load()) return forget_tap();
  mailbox_is_shared.store(false);
  front::this_thread().tcp_bytes_at = nullptr;
  const uint32_t reason = mailbox->reason.load();
  map_private(Mailbox::kBytes, mailbox);
  if (reason != 0) mailbox->reason.store(reason);
  if (record_bytes != 0) sys(SYS_munmap, socket_records.first, record_bytes);
  socket_records.count.store(0);
  record_bytes = 0;
  forget_tap();
}

}  // namespace nearwire::guest
