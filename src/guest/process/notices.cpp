#include "guest/process/notices.hpp"

#include <algorithm>

#include "guest/link/abandonment.hpp"
#include "guest/link/bell_set.hpp"
#include "guest/link/far_addresses.hpp"
#include "guest/link/home.hpp"
#include "guest/link/session.hpp"
#include "guest/process/detaching.hpp"
#include "guest/process/following.hpp"
#include "guest/process/identity.hpp"
#include "guest/socket/guard.hpp"
#include "guest/socket/joining.hpp"
#include "guest/socket/leaving.hpp"
#include "guest/socket/offers.hpp"
#include "guest/socket/records.hpp"
#include "guest/socket/refill.hpp"
#include "guest/socket/room.hpp"
#include "guest/socket/tap.hpp"
#include "guest/sys/marks.hpp"
#include "guest/wait/epoll_set.hpp"
#include "guest/wait/sharing.hpp"

namespace nearwire::guest {
namespace {

using wire::Mailbox;

constexpr uint32_t kFromAgent = Mailbox::kMessages | Mailbox::kSeals | Mailbox::kHungUp | Mailbox::kGrowth;

void deliver(Socket& socket, uint8_t bits) {
  const auto has = [bits](uint8_t some) { return (bits & some) != 0; };
  const Path path = socket.path;
  if (has(SocketNews::kUnsettled)) {
    settle(socket);
    ask_to_widen(socket);
    close_parked(socket);
    release_if_call_is_over(socket);
  }
  if (socket.is(State::kClosed)) return;
  if (has(SocketNews::kTookSlot)) check_registrations(socket);
  if (has(SocketNews::kRingsEnded | SocketNews::kLeftSlot)) BellSet::wake_all_locked();
  if (has(SocketNews::kTookSlot | SocketNews::kRingsEnded | SocketNews::kLeftSlot) || socket.path != path)
    review_watches_locked(socket);
  if (has(SocketNews::kHasBytes)) repeat_edge(socket);
  if (has(SocketNews::kTookSlot)) open_rings(socket);
}

void leave_channel(Mapping& mapping) {
  end_all_rings(mapping);
  deliver_news();
  forget_channel(mapping);
  end_mapping(mapping);
  if (live_mappings.empty()) listen_for_seals();
}

// The agent marks a slot that it has sealed alone, and the marks stay for the waits.
void settle_marked_slots(Mapping& mapping) {
  for (uint32_t word = 0; word < channel::kReadyWords; ++word) {
    for (uint64_t marks = mapping.doorbell().ready[word].load(); marks != 0; marks &= marks - 1) {
      if (Socket* socket = mapping.sockets.at(word * 64 + __builtin_ctzll(marks))) settle(*socket);
    }
  }
}

void act_on_seals() {
  live_mappings.for_each(
      [](Mapping& mapping) { mapping.sealed() ? leave_channel(mapping) : settle_marked_slots(mapping); });
}

void end_rings_that_relatives_await() {
  for (Socket& socket : sockets) {
    if (socket.slot.load() == nullptr || !socket.holders.has_relatives() ||
        !find_mark(socket.descriptor, wire::kHolderMark))
      continue;
    end_rings(socket);
    refill_between_calls(socket);
  }
}

void read_messages() {
  while (const auto message = receive_from_agent()) {
    if (message->type == wire::Type::kGrant) listen_for_seals(), accept_channel(message->grant.peers_name);
    if (message->type == wire::Type::kIntroduction)
      std::ranges::for_each(message->introduction.names, accept_channel);
    if (message->type == wire::Type::kDecline) accept_decline(message->decline);
    if (message->type == wire::Type::kAttach) accept_slot(message->attach);
    if (message->type == wire::Type::kRefuse) accept_refusal(message->refuse);
    if (message->type == wire::Type::kFar && message->far.address_hash != 0)
      note_far(message->far.address_hash);
  }
}

bool another_thread_is_in_a_call() {
  for (const Thread* thread = newest_thread(); thread != nullptr; thread = thread->older) {
    if (thread != &front::this_thread() && thread->is_taken && thread->note.descriptor != Note::kNone)
      return true;
  }
  return false;
}

void act_on(uint32_t notices) {
  const auto has = [notices](uint32_t some) { return (notices & some) != 0; };
  if (has(wire::kTapNotice)) update_tap(true);
  if (has(Mailbox::kOffersLost)) void_offers();
  if (has(Mailbox::kRecordsLost)) {
    renew_offered_cookies();
    for (const Socket& socket : sockets) fill_record(socket);
  }
  if (has(Mailbox::kSessionStuck)) end_session();
  if (has(kFromAgent)) {
    ended_mappings.for_each(settle_all);
    // Only an agent that speaks this version leaves notices.
    expect_agent();
  }
  if (has(Mailbox::kSeals | Mailbox::kHungUp)) act_on_seals();
  if (has(Mailbox::kGrowth)) map_ahead_of_growth();
  if (has(Mailbox::kMessages | Mailbox::kHungUp | Mailbox::kAgentGone)) read_messages();
  // After the messages, which may say of the same address that it is far.
  if (has(Mailbox::kArrivals)) note_arrivals(Arrivals());
  // The agent's successor gives out no slots in the process's channels until it has called. And it counts the
  // process's bytes only in a session, which a write on the direct path would never begin.
  if (has(Mailbox::kHungUp) && begin_session()) {
    for (Socket& socket : sockets) ask_to_widen(socket), ask_again_for_guard(socket);
  }
  if (has(Mailbox::kRelativeWaits)) end_rings_that_relatives_await();
  deliver_news();
}

}  // namespace

void deliver_news() {
  for (SocketNews news = take_news(); news.socket != nullptr; news = take_news())
    deliver(*news.socket, news.bits);
}

void act_on_notices() {
  if (in_vfork_child(front::this_thread())) return;  // it would open and close descriptors in the wrong table
  leave_if_abandoned();
  const Locked locked(process_lock);
  act_on(mailbox->notices.exchange(0));
  // The first round may have posted some of the guest's own.
  if (mailbox->notices.load() != 0) act_on(mailbox->notices.exchange(0));
  detach_if_alone();
}

void end_session() {
  live_mappings.for_each(leave_channel);
  close_session();
  leave_home();  // there may be no agent to end it
}

void give_up_descriptors(int needed) {
  end_session();
  detach_if_alone();
  close_wait_descriptors();
  close_mailbox_file();
  close_private(program_file);
  // The bell has just been used to wake other threads, for unread bytes or because their BellSets now hear
  // nothing else. Closing it would take that back.
  const bool any_unread = may_have_unread_bytes();
  const bool has_woken = BellSet::is_any_in_use() || (any_unread && another_thread_is_in_a_call());
  if (!has_woken) return close_process_bell();
  if (process_bell() == needed) move_process_bell();
  if (any_unread) evict_misplaced_sleepers();
}

}  // namespace nearwire::guest
