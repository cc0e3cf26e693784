#include "agent/local/orphans.hpp"

#include <fmt/format.h>

#include "agent/channels/ending.hpp"
#include "agent/channels/occupants.hpp"
#include "agent/local/recalls.hpp"
#include "base/log.hpp"
#include "protocol/channel/host.hpp"

namespace nearwire::agent {
namespace {

using channel::Header;

bool is_sealed(const channel::Channel& memory) {
  return (memory.header.state.load() & Header::kSealed) != 0;
}

// One desk of a channel that an earlier agent made.
struct Place {
  uint32_t side;
  uint32_t desk;
  pid_t pid;

  // A desk that has been cleared needs nothing more.
  [[nodiscard]] bool has_died(channel::Channel& memory) const {
    return pid != kUnknownProcess && (memory.desk(side, desk).state.load() & channel::Desk::kCleared) == 0 &&
           Process(pid).is_ending();
  }
};

std::vector<Place> places_in(const ChannelName& name, const channel::Channel& memory,
                             const LeaseSigner& signer) {
  const Occupants occupants = read_occupants(name, memory, signer);
  std::vector<Place> places;
  for (const uint32_t side : {0U, 1U}) {
    for (uint32_t desk = 0; desk < occupants[side].size(); ++desk)
      places.push_back({side, desk, occupants[side][desk].pid});
  }
  return places;
}

std::vector<SlotEnd> ends_at(const Place& place, const ChannelName& name, channel::Channel& memory,
                             const LeaseSigner& signer) {
  const Occupants occupants = read_occupants(name, memory, signer);
  const bool is_claimed = name.names[0] != 0;
  const uint32_t side = place.side;
  std::vector<SlotEnd> ends;
  for (uint32_t slot = 0, slots = channel::slots_ever_given(memory); slot < slots; ++slot) {
    const channel::Cell cell{is_claimed ? memory.cell(slot).load() : 0};
    const auto name_at = [&](uint32_t which) {
      return cell.desk(which) < occupants[which].size() ? occupants[which][cell.desk(which)].name : kNoName;
    };
    if (cell.desk(side) != place.desk) continue;
    const uint64_t cookie =
        is_claimed ? memory.end(slot, side).cookie : signer.read(memory, name.id, slot).ends[side].cookie;
    ends.push_back(
        {&memory, slot, side, cookie, {name_at(side), name_at(1 - side)}, place.desk, cell.desk(1 - side)});
  }
  return ends;
}

// A channel whose one process has died is found only in the other's VM. That must not wait long for the
// heirs'.
class HeirSearch {
 public:
  void recall(const ChannelName& name, const Place& dead, std::vector<SlotEnd> ends,
              std::shared_ptr<void> memory) {
    std::erase_if(ends, [](const SlotEnd& end) {
      return end.cookie == kNoCookie || !end.shared().may_have_heir() ||
             (end.shared().run() == channel::Run::kNone && !channel::has_unread(end.incoming()));
    });
    if (ends.empty() || left_ <= Clock::duration()) return;
    const Heirs& heirs =
        heirs_.try_emplace(name.netns[dead.side], heirs_in(name.netns[dead.side])).first->second;
    auto work = [heirs, ends = std::move(ends), memory = std::move(memory)]() mutable {
      recall_from_heirs(heirs, ends, Peers::kComeLater);
      memory.reset();
    };
    const auto search = queue_.start(std::move(work));
    for (bool is_over = false; !is_over && left_ > Clock::duration();) {
      const Clock::time_point began = Clock::now();
      is_over = search.wait_for(kLongestStep) == std::future_status::ready;
      left_ -= std::min(Clock::now() - began, kLongestStep);
    }
  }

 private:
  // A pause of the whole agent costs the search only so much of its time.
  static constexpr Clock::duration kLongestStep = std::chrono::milliseconds(50);

  Clock::duration left_ = std::chrono::seconds(1);
  std::map<ino_t, Heirs> heirs_;
  base::JobQueue queue_;
};

// The steps of broker/sealing.hpp, for the one process's desks. The same is done for the others.
// False if some recall is unfinished. A peer could name any socket in a lease, so an end that does not bear
// this agent's signature is left to its guest.
bool seal_channel(const Process& process, const ChannelName& name,
                  const std::shared_ptr<channel::Channel>& mapped, const LeaseSigner& signer,
                  HeirSearch& search) {
  channel::Channel& memory = *mapped;
  memory.grants.unfinished.fetch_or(channel::Grants::kEnding);
  const uint32_t slots = channel::slots_ever_given(memory);
  const std::vector<Place> places = places_in(name, memory, signer);
  std::vector<bool> has_died;
  for (const Place& place : places) {
    has_died.push_back(!is_sealed(memory) && slots > 0 && place.has_died(memory));
    if (has_died.back()) memory.desk(place.side, place.desk).state.fetch_or(channel::Desk::kDied);
  }
  for (uint32_t slot = 0; slot < slots; ++slot) {
    seal_slot(memory, slot);
    if (is_sealed(memory)) continue;
    for (const int side : {0, 1}) memory.end(slot, side).is_borrowed.store(0);  // a dead agent's loans
  }
  bool is_finished = true;
  const pid_t group = process.thread_group();  // a survey names it by another thread if its first has ended
  for (size_t index = 0; index < places.size(); ++index) {
    const Place& place = places[index];
    if (has_died[index]) {
      search.recall(name, place, ends_at(place, name, memory, signer), mapped);
    } else if (place.pid == process.pid() || place.pid == group) {
      is_finished &= recall_ends(process, ends_at(place, name, memory, signer), Scope::kChannel).empty();
    }
  }
  finish_seal(memory, slots);
  return is_finished;
}

}  // namespace

std::vector<SlotEnd> ends_of(pid_t pid, const ChannelName& name, channel::Channel& memory,
                             const LeaseSigner& signer) {
  std::vector<SlotEnd> ends;
  for (const Place& place : places_in(name, memory, signer)) {
    if (place.pid == pid) std::ranges::copy(ends_at(place, name, memory, signer), std::back_inserter(ends));
  }
  return ends;
}

bool seal_orphan(const DeviceChannel& orphan, const LeaseSigner& signer) {
  ChannelName name{.id = DeviceChannel::kIdInLeases, .pids = {kUnknownProcess, kUnknownProcess}};
  name.pids.at(orphan.side) = orphan.pid;
  HeirSearch search;
  return seal_channel(Process(orphan.pid), name, {orphan.file, &orphan.file->memory()}, signer, search);
}

Sealed seal_orphans(const Survey& found, const std::unordered_set<ino_t>& adopted,
                    const LeaseSigner& signer) {
  const Effort effort;
  HeirSearch search;
  bool knows_all = true;
  bool is_certain = true;
  size_t sealed = 0;
  for (const FoundGuest& guest : found.guests) {
    for (const FoundChannel& each : guest.channels) {
      if (adopted.contains(each.memfd.inode)) continue;
      if (effort.is_spent()) return Sealed::kNotAll;
      const Process process(guest.task);
      const base::Descriptor file = process.open(each.memfd);
      if (!file) {
        is_certain = false;
      } else if (each.name.layout_version != channel::kLayoutVersion) {
        knows_all &= is_marked_sealed(file.get());
      } else if (const std::shared_ptr memory = map_foreign_memfd<channel::Channel>(file.get())) {
        sealed += is_sealed(*memory) ? 0 : 1;
        is_certain &= seal_channel(process, each.name, memory, signer, search);
        mark_sealed(fmt::format("/proc/self/fd/{}", file.get()));
      }
    }
  }
  if (sealed > 0) log::info("orphans_sealed", {{"channels", sealed}});
  if (!found.is_whole || !knows_all) return Sealed::kNotAll;
  return is_certain ? Sealed::kAll : Sealed::kUncertain;
}

void seal_kept(const Process& keeper, const std::unordered_set<ino_t>& adopted, const LeaseSigner& signer) {
  HeirSearch search;
  for (const Process::Memfd& memfd : keeper.memfds()) {
    const auto name = adopted.contains(memfd.inode) ? std::nullopt : ChannelName::parse(memfd.name);
    if (!name || name->layout_version != channel::kLayoutVersion) continue;
    const std::shared_ptr memory = map_foreign_memfd<channel::Channel>(keeper.open(memfd).get());
    if (!memory) continue;
    for (const Place& place : places_in(*name, *memory, signer)) {
      if (!place.has_died(*memory)) continue;
      // If it is sealed, that process may have died since.
      is_sealed(*memory) ? search.recall(*name, place, ends_at(place, *name, *memory, signer), memory)
                         : void(seal_channel(keeper, *name, memory, signer, search));
    }
  }
}

}  // namespace nearwire::agent
