#include "agent/fleet/alarms.hpp"

#include <algorithm>

#include "agent/fleet/message.hpp"

namespace nearwire::fleet {
namespace {

// Addressees in a round: while a silence is news, while it lasts, and while hosts are only late.
constexpr size_t kForNews = 8;
constexpr size_t kForSilence = 4;
constexpr size_t kForLateness = 3;

bool advance(Time& known, Time told) {
  if (told <= known + kTick / 2) return false;
  known = told;
  return true;
}

}  // namespace

bool Alarms::merge(const HostAlarm& alarm, Time now) {
  const auto [found, is_new] = entries_.try_emplace(alarm.place, Entry{alarm, now});
  if (is_new) return true;
  auto& [known, learned, passed] = found->second;
  const bool was_of_silence = known.is_of_silence();
  // Two hosts' probes do not add up. The longer silence stands while it is renewed.
  const bool gives_way =
      alarm.alive() <= known.alive() + kTick || alarm.until > known.until + kHeartbeat + kTick;
  bool is_news = gives_way && advance(known.until, alarm.until);
  if (is_news || (alarm.since < known.since && alarm.until >= known.until - kTick / 2))
    known.since = alarm.since;
  is_news |= advance(known.heard, alarm.heard);
  is_news |= advance(known.prompt, alarm.prompt);
  is_news |= advance(known.answered, alarm.answered);
  if (is_news) learned = now;
  if (known.is_of_silence() != was_of_silence) passed = 0;
  return is_news;
}

void Alarms::drop_old(Time now) {
  std::erase_if(entries_, [&](const auto& entry) { return now - entry.second.learned > kPatience; });
}

const HostAlarm* Alarms::find(uint64_t place) const {
  const auto found = entries_.find(place);
  return found == entries_.end() ? nullptr : &found->second.alarm;
}

// If they do not fit one datagram, they take turns, and silences come first.
std::vector<std::vector<HostAlarm>> Alarms::take_lists(Time now) {
  std::vector<Entry*> fresh;
  size_t addressees = 0;
  for (auto& [place, entry] : entries_) {
    if (now - entry.alarm.until >= kPressingAt) continue;
    fresh.push_back(&entry);
    const size_t for_silence = entry.passed < kForNews ? kForNews : kForSilence;
    addressees = std::max(addressees, entry.alarm.is_of_silence() ? for_silence : kForLateness);
  }
  if (fresh.size() > kAlarmsPerMessage / 2) addressees = std::min(addressees, kForSilence);
  std::vector<std::vector<HostAlarm>> lists(addressees);
  const auto rank = [](const Entry* entry) {
    return entry->passed + (entry->alarm.is_of_silence() ? 0 : kForNews);
  };
  for (size_t made = 0; made < addressees; ++made) {
    if (fresh.size() > kAlarmsPerMessage) std::ranges::stable_sort(fresh, {}, rank);
    for (Entry* entry : fresh) {
      if (lists[made].size() == kAlarmsPerMessage) break;
      if (made >= kForLateness && !entry->alarm.is_of_silence()) continue;
      lists[made].push_back(entry->alarm);
      ++entry->passed;
    }
  }
  return lists;
}

}  // namespace nearwire::fleet
