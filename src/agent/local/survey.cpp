#include "agent/local/survey.hpp"

#include "protocol/channel/host.hpp"
#include "protocol/wire/messages.hpp"

namespace nearwire::agent {
namespace {

constexpr int kFilesOfGuest = 3;  // its folder in /proc, its mailbox and its bell

base::Descriptor borrow_bell(const Process& process, const wire::Mailbox& mailbox) {
  base::Descriptor bell = process.borrow(mailbox.bell_descriptor.load());
  return is_bell(bell.get()) ? std::move(bell) : base::Descriptor();
}

// The guest's files are kept if there is a share to count them against.
void find_mailbox(FoundGuest& guest, const std::shared_ptr<const Process>& process,
                  const Process::Memfd& memfd, const Errands& closings,
                  const std::shared_ptr<Share>& descriptors) {
  base::Descriptor file = process->open(memfd);
  auto mailbox = map_foreign_memfd<wire::Mailbox>(file.get());
  if (!mailbox || mailbox->wire_version != wire::kVersion) return;
  base::Descriptor bell;
  if (descriptors && descriptors->room() >= kFilesOfGuest) {
    guest.files.emplace(FoundGuest::Files{process, std::move(file), Claim(descriptors, kFilesOfGuest)});
    bell = borrow_bell(*process, *mailbox);
  }
  guest.bell = IdleGuests::bell_of(*process, mailbox->bell_descriptor.load());
  guest.mailbox = memfd;
  guest.pager = std::make_shared<Pager>(std::move(mailbox), std::move(bell), closings);
}

std::shared_ptr<ChannelFile> try_to_map(const Process& process, const Process::Memfd& memfd) try {
  return std::make_shared<ChannelFile>(process.open(memfd).get());
} catch (const std::runtime_error&) {
  return nullptr;  // so it will be sealed
}

FoundGuest look_into(pid_t task, uint32_t signer, const Errands& closings,
                     const std::shared_ptr<Share>& descriptors, const Effort& effort,
                     std::set<ino_t>& mapped) {
  const auto process = std::make_shared<const Process>(task);
  const std::vector<Process::Memfd> memfds = process->memfds();
  FoundGuest guest{task};
  bool may_need_session = false;
  for (const Process::Memfd& memfd : memfds) {
    if (effort.is_spent()) break;
    const auto name = ChannelName::parse(memfd.name);
    if (!name) continue;
    const bool may_be_adopted = name->layout_version == channel::kLayoutVersion && signer != 0 &&
                                name->signer == signer &&
                                (name->names[0] != 0 || name->pids[0] == task || name->pids[1] == task);
    may_need_session |= may_be_adopted;
    const bool may_be_side_0 = name->pids[0] == task || name->pids[1] != task;
    const bool maps = may_be_adopted && may_be_side_0 && mapped.insert(memfd.inode).second;
    guest.channels.push_back({*name, memfd, maps ? try_to_map(*process, memfd) : nullptr});
  }
  for (const Process::Memfd& memfd : memfds) {
    if (memfd.name == wire::kMailboxName && !guest.pager && !effort.is_spent())
      find_mailbox(guest, process, memfd, closings, may_need_session ? descriptors : nullptr);
  }
  return guest;
}

}  // namespace

Survey survey(Residents residents, uint32_t signer, const Errands& closings,
              const std::shared_ptr<Share>& descriptors) {
  constexpr int kMostRounds = 64;
  const Effort effort;
  Survey found{{}, false};
  std::set<pid_t> visited;
  std::set<ino_t> mapped;
  for (int round = 0; !found.is_whole && round < kMostRounds; ++round) {
    for (const pid_t task : residents.tasks()) {
      if (!visited.insert(task).second) continue;
      FoundGuest guest = look_into(task, signer, closings, descriptors, effort, mapped);
      if (guest.pager || !guest.channels.empty()) found.guests.push_back(std::move(guest));
      if (effort.is_spent()) return found;
    }
    found.is_whole = !residents.update();
  }
  found.is_whole &= residents.is_sure();
  return found;
}

void map_unread(Survey& found, const std::unordered_set<ino_t>& adopted) {
  const auto has_stake = [](channel::Channel& memory) {
    for (uint32_t slot = 0, slots = channel::slots_ever_given(memory); slot < slots; ++slot) {
      for (const uint32_t side : {0U, 1U}) {
        const bool is_owed_a_reset =
            memory.end(slot, 1 - side).run() == channel::Run::kStranded && !memory.end(slot, side).has_left();
        if (is_owed_a_reset || channel::has_unread(memory.slots[slot].ring[side])) return true;
      }
    }
    return false;
  };
  for (FoundGuest& guest : found.guests) {
    for (FoundChannel& each : guest.channels) {
      const bool is_wanted = guest.files && !adopted.contains(each.memfd.inode) &&
                             each.name.layout_version == channel::kLayoutVersion;
      each.file = is_wanted ? try_to_map(Process(guest.task), each.memfd) : nullptr;
      if (each.file && !has_stake(each.file->memory())) each.file = nullptr;
    }
  }
}

void invite(const Survey& found) {
  for (const FoundGuest& guest : found.guests) {
    if (!guest.pager) continue;
    guest.pager->page(wire::Mailbox::kSeals | wire::Mailbox::kHungUp);
    if (guest.files) continue;
    if (const Process process(guest.task); process.open(guest.mailbox))
      ring_bell(borrow_bell(process, guest.pager->mailbox()).get());
  }
}

}  // namespace nearwire::agent
