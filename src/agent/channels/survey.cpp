#include "agent/channels/survey.hpp"

#include "agent/channels/release_0_2.hpp"
#include "protocol/wire/messages.hpp"

namespace nearwire::agent {
namespace {

void find_mailbox(FoundGuest& guest, const Process::Memfd& memfd, const Errands& closings) {
  base::Descriptor file = guest.process->open(memfd);
  auto mailbox = map_foreign_memfd<wire::Mailbox>(file.get());
  if (!mailbox || mailbox->wire_version < release_0_2::kVersion || mailbox->wire_version > wire::kVersion)
    return;
  base::Descriptor bell = guest.process->borrow(mailbox->bell_descriptor.load());
  if (!is_bell(bell.get())) bell.reset();
  guest.mailbox_file = std::move(file);
  guest.pager = std::make_shared<Pager>(std::move(mailbox), std::move(bell), closings);
}

std::shared_ptr<ChannelFile> try_to_map(const Process& process, const Process::Memfd& memfd) try {
  return std::make_shared<ChannelFile>(process.open(memfd).get());
} catch (const std::runtime_error&) {
  return nullptr;  // so it will be sealed
}

FoundGuest look_into(pid_t task, uint32_t signer, const Errands& closings, const Effort& effort) {
  FoundGuest guest{std::make_shared<Process>(task), {}, nullptr, {}};
  for (const Process::Memfd& memfd : guest.process->memfds()) {
    if (effort.is_spent()) break;
    if (memfd.name == wire::kMailboxName && !guest.pager) find_mailbox(guest, memfd, closings);
    const auto name = ChannelName::parse(memfd.name);
    if (!name) continue;
    const bool may_be_adopted = name->layout_version == channel::kLayoutVersion && signer != 0 &&
                                name->signer == signer && name->pids[0] == task;
    guest.channels.push_back({*name, memfd, may_be_adopted ? try_to_map(*guest.process, memfd) : nullptr});
  }
  return guest;
}

}  // namespace

Survey survey(Residents residents, uint32_t signer, const Errands& closings) {
  constexpr int kMostRounds = 64;
  const Effort effort;
  Survey found{{}, false};
  std::set<pid_t> visited;
  for (int round = 0; !found.is_whole && round < kMostRounds; ++round) {
    for (const pid_t task : residents.tasks()) {
      if (!visited.insert(task).second) continue;
      FoundGuest guest = look_into(task, signer, closings, effort);
      if (guest.pager || !guest.channels.empty()) found.guests.push_back(std::move(guest));
      if (effort.is_spent()) return found;
    }
    found.is_whole = !residents.update();
  }
  return found;
}

}  // namespace nearwire::agent
