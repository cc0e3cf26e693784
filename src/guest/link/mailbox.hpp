// The guest's side of the mailbox: the page in which the agent leaves notices and reads the process's
// figures.
#pragma once

#include "guest/sys/lock.hpp"
#include "protocol/wire/mailbox.hpp"

namespace nearwire::guest {

// The mailbox lies at one address for the life of the process, so that a call can look for notices with a
// single load. It is private memory until the first session, when a memfd's page takes its place.
struct alignas(wire::Mailbox::kBytes) MailboxPage : wire::Mailbox {};
[[gnu::visibility("hidden")]] extern MailboxPage mailbox_page asm("nearwire_mailbox");
inline wire::Mailbox* const mailbox = &mailbox_page;

// The records of the process's sockets, which follow the mailbox in its memfd.
struct SocketRecords {
  wire::SocketRecord* first;
  Atomic<uint32_t> count;     // how many are mapped; none before the first session
  wire::SocketRecord unseen;  // stands in for each of the others
};
[[gnu::visibility("hidden")]] extern SocketRecords socket_records;

inline wire::SocketRecord& record_at(uint32_t index) {
  return index < socket_records.count.load() ? socket_records.first[index] : socket_records.unseen;
}

// From 1, in the order in which threads first ask.
uint32_t thread_number();

// Threads with lower numbers than this each have a shard of the totals to themselves.
inline constexpr uint32_t kOwnShards = wire::Mailbox::kShards * 2 / 3;

inline wire::Totals& totals() {
  const uint32_t number = thread_number();
  return mailbox
      ->totals[number < kOwnShards ? number : kOwnShards + number % (wire::Mailbox::kShards - kOwnShards)];
}

void add_tcp_bytes(size_t bytes);

// The rest need process_lock.

// Like `record_at`, but first makes room for the record, and tells the agent to read that far.
wire::SocketRecord& open_record(uint32_t index);

// Returns the mailbox's memfd, which is made if need be, or -1. A new one has no records, so it comes with
// the notice kRecordsLost.
int share_mailbox();
void close_mailbox_file();
// In the child of a fork, which must not write in its parent's mailbox.
void forget_mailbox();

}  // namespace nearwire::guest
