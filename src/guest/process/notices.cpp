#include "guest/process/notices.hpp"

#include <algorithm>

#include "guest/link/session.hpp"
#include "guest/process/taking.hpp"
#include "guest/process/witness.hpp"
#include "guest/socket/attachment.hpp"
#include "guest/socket/lost_bytes.hpp"
#include "guest/socket/offers.hpp"
#include "guest/socket/records.hpp"
#include "guest/wait/epoll_bells.hpp"
#include "guest/wait/epoll_sharing.hpp"
#include "guest/wait/poll.hpp"

namespace nearwire::guest {
namespace {

using wire::Mailbox;

constexpr uint32_t kFromAgent = Mailbox::kMessages | Mailbox::kSeals | Mailbox::kHungUp | Mailbox::kGrowth;

void leave_channel(Mapping& mapping) {
  detach_all(mapping);
  review_unguarded(mapping);
  remove_from_epoll_sets(mapping);
  remove_from_sleepers(mapping);
  end_mapping(mapping);
}

void leave_sealed_channels() {
  live_mappings.for_each([](Mapping& mapping) {
    if (mapping.sealed()) leave_channel(mapping);
  });
}

void read_messages() {
  bool had_channels = !live_mappings.empty();
  while (const auto message = receive_from_agent()) {
    if (message->type == wire::Type::kGrant && !std::exchange(had_channels, true)) listen_for_notices();
    if (message->type == wire::Type::kAttach) accept_slot(message->attach);
    if (message->type == wire::Type::kRefuse) accept_refusal(message->refuse);
    if (message->type == wire::Type::kTaken) accept_taking(message->taken);
  }
}

void act_on(uint32_t notices) {
  const auto has = [notices](uint32_t some) { return (notices & some) != 0; };
  if (has(Mailbox::kFins)) review_fins();
  if (has(Mailbox::kOffersLost)) void_offers();
  if (has(Mailbox::kRecordsLost)) {
    for (const Socket& socket : sockets) fill_record(socket);
  }
  if (has(Mailbox::kSessionStuck)) end_session();
  if (has(kFromAgent)) {
    ended_mappings.for_each([](Mapping& mapping) { review_unguarded(mapping); });
    // Only an agent that speaks this version leaves notices.
    expect_agent();
  }
  if (has(Mailbox::kSeals | Mailbox::kHungUp)) leave_sealed_channels();
  if (has(Mailbox::kGrowth)) map_ahead_of_growth();
  if (has(Mailbox::kMessages | Mailbox::kHungUp | Mailbox::kAgentGone)) read_messages();
  // The agent's successor gives out no slots in the process's channels until it has called. And a write that
  // spanned a migration may be the last, with no later one to begin a session in which it is counted.
  if (has(Mailbox::kHungUp) && (!live_mappings.empty() || has_uncounted_bytes())) begin_session();
  if (has(kFromAgent)) check_registrations();
}

}  // namespace

void act_on_notices() {
  if (in_vfork_child(front::this_thread())) return;  // it would open and close descriptors in the wrong table
  const Locked locked(process_lock);
  act_on(mailbox->notices.exchange(0));
  // The first round may have posted some of the guest's own.
  if (mailbox->notices.load() != 0) act_on(mailbox->notices.exchange(0));
}

void end_session() {
  live_mappings.for_each(leave_channel);
  close_session();
}

void give_up_descriptors(int needed) {
  end_session();
  close_sleepers();
  dismiss_witnesses();
  for (EpollSet& set : epoll_sets) close_own_sets(set);
  close_mailbox_file();
  // The bell has just been used to wake epoll sets for the residues, and closing it would take that back.
  const bool any_residue = std::any_of(sockets.begin(), sockets.end(),
                                       [](const Socket& socket) { return socket.residue.load() != nullptr; });
  if (!any_residue) return close_process_bell();
  if (process_bell() == needed) move_process_bell();
}

}  // namespace nearwire::guest
