#include <algorithm>
#include <asio/steady_timer.hpp>
#include <list>
#include <mutex>

#include "agent/channels/occupants.hpp"
#include "agent/local/dead_peers.hpp"
#include "agent/local/local.hpp"
#include "agent/local/orphans.hpp"
#include "agent/processes/keeper.hpp"
#include "base/log.hpp"
#include "base/standstill.hpp"
#include "protocol/channel/host.hpp"

namespace nearwire::agent {
namespace {

using Outcome = to_broker::OrphansSealed::Outcome;

// Seals all that the namespace's processes have mapped, and leaves the last survey in `found`.
Sealed seal_namespace(ino_t netns, const LeaseSigner& signer, const Errands& closings, Survey& found) {
  constexpr int kMostSurveys = 16;
  Sealed sealed = Sealed::kUncertain;
  for (int surveys = 0; sealed == Sealed::kUncertain && surveys < kMostSurveys; ++surveys) {
    found = survey(Residents(netns, ProcessListing()), 0, closings);
    sealed = seal_orphans(found, {}, signer);
  }
  invite(found);
  return sealed;
}

Outcome outcome_of(Sealed sealed) {
  return sealed == Sealed::kAll ? Outcome::kAll : Outcome::kNotAll;
}

void note_idle_guests(Site& site, const Survey& found) {
  site.needs_survey = false;
  for (const FoundGuest& guest : found.guests) site.idle_guests.add(guest.task, guest.bell);
}

// Runs each VM's job, and passes `take` the results. It gives up on one that has come to a standstill, and on
// all after a time that healthy VMs never need.
template <typename Result, typename Take>
void run_for_each(const base::JobQueue& queue, const std::map<Site*, std::function<Result()>>& jobs,
                  Take take) {
  struct Started {
    Site* site;
    std::shared_ptr<std::atomic<pid_t>> thread = std::make_shared<std::atomic<pid_t>>();
    std::future<Result> result{};
    base::Standstill standstill{};
  };
  std::list<Started> awaited;
  for (const auto& [site, job] : jobs) {
    Started& started = awaited.emplace_back(Started{site});
    started.result = queue.start([job = job, thread = started.thread] { return *thread = gettid(), job(); });
  }
  const auto deadline = Clock::now() + std::chrono::seconds(3);
  while (!awaited.empty() && Clock::now() < deadline) {
    if (awaited.front().result.wait_for(base::Standstill::kBetweenLooks) == std::future_status::ready) {
      take(*awaited.front().site, awaited.front().result.get());
      awaited.pop_front();
    } else {
      awaited.remove_if([](Started& each) {
        return *each.thread != 0 && each.standstill.look_at(*each.thread) && !base::is_ready(each.result);
      });
    }
  }
  for (Started& each : awaited) {
    if (base::is_ready(each.result)) take(*each.site, each.result.get());
  }
}

bool is_open(const ChannelFile& file) {
  return file.memory().header.state.load() == 0 && file.memory().grants.unfinished.load() == 0;
}

// A sealed channel is kept for each such worker, since its heirs may be owed those bytes.
bool has_unread_in_family(channel::Channel& memory, const Occupants& occupants, int side, pid_t worker) {
  if (occupants[0].size() + occupants[1].size() <= 2) return false;
  for (uint32_t slot = 0, slots = channel::slots_ever_given(memory); slot < slots; ++slot) {
    const uint32_t desk = memory.desk_in(slot, side);
    if (desk < occupants[side].size() && occupants[side][desk].pid == worker &&
        channel::has_unread(memory.slots[slot].ring[side]))
      return true;
  }
  return false;
}

}  // namespace

void Local::act(to_local::SealOrphans& message, Site& site) {
  const auto found = std::make_shared<Survey>();
  site.errands.add([found, netns = site.netns->inode, closings = site.closings,
                    signer = signer_] { return seal_namespace(netns, signer, closings, *found); },
                   [this, found, message, name = site.name](std::future<Sealed> sealed) {
                     count(*found, name);
                     if (sites_.contains(message.vm)) note_idle_guests(*sites_.at(message.vm), *found);
                     *found = {};  // the agent may map nothing of a VM whose departure it confirms
                     broker_(to_broker::OrphansSealed{message.vm, message.ticket, outcome_of(sealed.get())});
                   });
}

bool Local::look_for_idle_guests(VmId vm, std::function<void()> done) {
  Site& site = *sites_.at(vm);
  if (!std::exchange(site.needs_survey, false)) return false;
  auto patience = std::make_shared<asio::steady_timer>(rota_.loop(), std::chrono::seconds(3));
  patience->async_wait([done = std::move(done)](std::error_code) { done(); });
  const auto look = [netns = site.netns->inode, closings = site.closings] {
    std::map<pid_t, IdleGuests::Bell> bells;
    for (const FoundGuest& guest : survey(Residents(netns), 0, closings).guests)
      bells[guest.task] = guest.bell;
    return bells;
  };
  site.errands.add(look, [this, vm, patience](auto found) {
    patience->cancel();
    if (!sites_.contains(vm)) return;
    Site& same = *sites_.at(vm);
    auto bells = found.get();
    for (const auto& session : same.sessions) bells.erase(session->process().pid());
    for (const auto& [pid, bell] : bells) same.idle_guests.add(pid, bell);
  });
  return true;
}

// Each step waits for all VMs, since a channel has two ends, but not for long. Nothing else is waiting yet.
void Local::act(to_local::Recover& message) {
  const auto listing = std::make_shared<ProcessListing>();
  to_broker::OlderNamespaces older;
  for (const Located& process : listing->processes) older.inodes.insert(process.netns);
  broker_(std::move(older));

  // One thread as a rule. The programs are running, and a thread for each VM would take all their cores.
  const base::JobQueue queue(std::max<size_t>(message.vms.size(), 1));
  // The VMs share the work of asking after the processes that start meanwhile.
  const auto residents_of = [listing, mutex = std::make_shared<std::mutex>()](ino_t netns) {
    const std::lock_guard lock(*mutex);
    listing->update();
    return Residents(netns, *listing);
  };
  std::map<Site*, std::function<Survey()>> surveying;
  for (const auto& [vm, ticket] : message.vms) {
    Site& site = *sites_.at(vm);
    surveying[&site] = [residents_of, signer = signer_.id(), netns = site.netns->inode,
                        closings = site.closings, descriptors = site.descriptors] {
      return survey(residents_of(netns), signer, closings, descriptors);
    };
  }
  Surveys surveys;
  run_for_each(queue, surveying, [&](Site& site, Survey found) {
    note_idle_guests(site, found);
    surveys[&site] = std::make_shared<Survey>(std::move(found));
  });

  const auto kept = std::make_shared<const std::unordered_set<ino_t>>(find_channels(surveys));
  std::map<Site*, std::function<Sealed()>> sealing;
  for (const auto& [site, found] : surveys) {
    sealing[site] = [found = found, kept, signer = signer_] {
      const Sealed sealed = seal_orphans(*found, *kept, signer);
      map_unread(*found, *kept);
      invite(*found);
      return sealed;
    };
  }
  std::unordered_set<ino_t> counted;
  run_for_each(queue, sealing, [&](Site& site, Sealed sealed) {
    for (FoundGuest& guest : surveys.at(&site)->guests) {
      for (const auto& [name, memfd, file] : guest.channels) {
        if (!file) continue;
        const Occupants occupants = read_occupants(name, file->memory(), signer_);
        const int side = std::ranges::count(occupants[0], guest.task, &channel::Occupant::pid) != 0 ? 0 : 1;
        const bool is_first = counted.insert(memfd.inode).second;
        const std::vector<SlotEnd> ends = ends_of(guest.task, name, file->memory(), signer_);
        if (!is_first && !has_unread_in_family(file->memory(), occupants, side, guest.task) &&
            std::ranges::none_of(ends, is_owed_a_reset))
          continue;
        Session* const session = absent_session_for(site, guest);
        if (session == nullptr) continue;
        draw_lost_resets(rota_.loop(), *session, file, ends, {});
        to_broker::FoundSealed sealed_channel{session->id(), name.id, file, side, {}};
        for (const int each : {0, 1}) {
          for (const channel::Occupant& one : occupants[each])
            sealed_channel.desks[each].push_back(
                {one.pid == guest.task ? session->id() : SessionId{}, one.name, one.lane});
        }
        broker_(std::move(sealed_channel));
      }
    }
    count(*surveys.at(&site), site.name);
    broker_(to_broker::OrphansSealed{site.id, message.vms.extract(site.id).mapped(), outcome_of(sealed)});
  });
  for (const Process& keeper : keeper::earlier()) {
    queue.start([pid = keeper.pid(), kept, signer = signer_] { seal_kept(Process(pid), *kept, signer); })
        .wait_for(std::chrono::seconds(1));
  }
  for (const auto& [vm, ticket] : message.vms)
    broker_(to_broker::OrphansSealed{vm, ticket, Outcome::kGivenUp});
}

Session* Local::absent_session_for(Site& site, FoundGuest& guest) {
  const std::pair key(&site, guest.task);
  if (const auto found = absent_.find(key); found != absent_.end()) return found->second;
  if (!has_room_for_session(site)) return nullptr;
  FoundGuest::Files files = std::move(guest.files.value());
  Session& session = begin_session(site, {{}, files.process, std::move(files.mailbox), guest.pager});
  name_group(session);
  return absent_[key] = &session;
}

std::unordered_set<ino_t> Local::find_channels(const Surveys& surveys) {
  struct Holders {
    const FoundChannel* found = nullptr;  // with its file
    std::map<pid_t, std::pair<Site*, FoundGuest*>> by_process;
  };
  std::map<ino_t, Holders> channels;
  for (const auto& [site, survey] : surveys) {
    for (FoundGuest& guest : survey->guests) {
      for (const FoundChannel& found : guest.channels) {
        channels[found.memfd.inode].by_process[guest.task] = {site, &guest};
        if (found.file) channels[found.memfd.inode].found = &found;
      }
    }
  }
  // Only the processes of its desks count: their forked children may have a channel mapped too. Each must
  // still have it, unless its desk has been cleared or it never took that.
  const auto find_desks = [this](const Holders& holders, to_broker::Found& message) {
    const Occupants occupants = read_occupants(message.name, message.file->memory(), signer_);
    for (const uint32_t side : {0U, 1U}) {
      const Site* site = nullptr;
      for (const channel::Occupant& each : occupants[side]) {
        channel::Desk& shared = message.file->memory().desk(side, message.desks[side].size());
        const auto holder = holders.by_process.find(each.pid);
        auto& desk = message.desks[side].emplace_back(to_broker::Found::Desk{{}, each.name, each.lane});
        if (holder == holders.by_process.end()) {
          if ((shared.state.load() & channel::Desk::kCleared) == 0 && shared.known.load() != 0) return false;
          continue;
        }
        if (shared.state.load() != 0 || !holder->second.second->files) return false;
        const auto [its_site, guest] = holder->second;
        const Session* const session =
            site == nullptr || site == its_site ? absent_session_for(*its_site, *guest) : nullptr;
        if (session == nullptr) return false;
        desk.session = session->id();
        site = its_site;
      }
      if (site == nullptr) return false;
    }
    return true;
  };
  std::unordered_set<ino_t> inodes;
  std::unordered_set<uint64_t> ids;
  for (const auto& [inode, holders] : channels) {
    if (holders.found == nullptr || !is_open(*holders.found->file) || ids.contains(holders.found->name.id))
      continue;
    to_broker::Found message{holders.found->name, holders.found->file, {}};
    if (!find_desks(holders, message)) continue;
    ids.insert(message.name.id);
    inodes.insert(inode);
    broker_(std::move(message));
  }
  if (!inodes.empty()) log::info("channels_adopted", {{"channels", inodes.size()}});
  return inodes;
}

void Local::count(const Survey& found, const std::string& vm) {
  for (const FoundGuest& guest : found.guests) {
    if (guest.pager) count_bytes(guest.pager->mailbox(), totals_, vm);
  }
}

}  // namespace nearwire::agent
