#include "guest/wait/scanning.hpp"

namespace nearwire::guest {
namespace {

MappingSet have_first_set;  // see Asker

void list_words(EpollSet& set) {
  uint16_t count = 0;
  for (const ScannedChannel& scanned : std::span(set.scanned, set.scanned_count)) {
    for (Atomic<uint64_t>& marks : std::span(scanned.doorbell->ready, scanned.words))
      set.words[count++] = {&marks, &mappings[scanned.mapping]};
  }
  set.word_count = count;
}

bool has_room_to_scan(const EpollSet& set) {
  return set.scanned_count < EpollSet::kMostScanned && set.scans.pays();
}

void scan_channel(EpollSet& set, Mapping& mapping, uint8_t words) {
  const uint32_t index = index_of(mapping);
  const Asker asker = have_first_set.add(index) ? Asker::kFirstSet : Asker::kOther;
  set.scanned[set.scanned_count] = {&mapping.doorbell(), words, asker, static_cast<uint16_t>(index)};
  ++set.scanned_count;
  list_words(set);
}

// Its request stands, or its bell has rung, so a thread that is asleep on the set still hears of it.
void begin_scanning(EpollSet& set, Mapping& mapping) {
  if (!has_room_to_scan(set) || !set.unscanned.has(index_of(mapping))) return;
  set.unscanned.remove(index_of(mapping));
  --set.unscanned_count;
  scan_channel(set, mapping, std::max<uint8_t>(set.most_words, 1));
}

void scan_all_that_fit(EpollSet& set) {
  set.unscanned.for_each([&](Mapping& mapping) { begin_scanning(set, mapping); });
}

[[gnu::hot]] void renew_request(EpollSet& set, Mapping& mapping) {
  if (!set.unscanned.has(index_of(mapping))) return;
  want(mapping.doorbell(), Asker::kOther, Want::kBellAtOnce);
  fence();
  take_marks(set, mapping, ticks_now());
}

// Taking marks may let go of the lock, so each channel is wholly moved before that.
void stop_scanning(EpollSet& set) {
  while (set.scanned_count > 0) {
    const ScannedChannel last = set.scanned[--set.scanned_count];
    set.word_count -= last.words;
    if (last.asker == Asker::kFirstSet) have_first_set.remove(last.mapping);
    set.unscanned.add(last.mapping);
    ++set.unscanned_count;
    renew_request(set, mappings[last.mapping]);
  }
}

}  // namespace

void enter_channel(EpollSet& set, Mapping& mapping) {
  set.mappings.add(index_of(mapping));
  if (has_room_to_scan(set)) return scan_channel(set, mapping, 1);
  set.unscanned.add(index_of(mapping));
  ++set.unscanned_count;
}

void drop_channel(EpollSet& set, uint32_t index) {
  set.mappings.remove(index);
  if (set.unscanned.has(index)) {
    set.unscanned.remove(index);
    --set.unscanned_count;
    return;
  }
  ScannedChannel* found = std::find_if(set.scanned, set.scanned + set.scanned_count,
                                       [index](const ScannedChannel& each) { return each.mapping == index; });
  if (found->asker == Asker::kFirstSet) have_first_set.remove(index);
  *found = set.scanned[--set.scanned_count];
  list_words(set);
  scan_all_that_fit(set);
}

void scan_slot(EpollSet& set, const Mapping& mapping, uint32_t slot) {
  const auto words = static_cast<uint8_t>(slot / 64 + 1);
  set.most_words = std::max(set.most_words, words);
  for (ScannedChannel& scanned : std::span(set.scanned, words > 1 ? set.scanned_count : 0)) {
    if (scanned.mapping != index_of(mapping) || scanned.words >= words) continue;
    scanned.words = words;
    list_words(set);
    wake_a_sleeper(set);  // which has not seen a mark that is there already
  }
}

// Busy channels ring first, so they are the ones that get the places.
[[gnu::hot]] void RungBells::hear(EpollSet& set) const {
  for (const uint16_t index : std::span(first_, count_)) {
    renew_request(set, mappings[index]);
    begin_scanning(set, mappings[index]);
  }
  if (rest_) rest_->for_each([&](Mapping& mapping) { renew_request(set, mapping); });
}

void change_way_of_hearing(EpollSet& set) {
  if (!set.scans.pays()) return stop_scanning(set);
  if (set.scanned_count + set.unscanned_count <= EpollSet::kMostScanned) scan_all_that_fit(set);
}

}  // namespace nearwire::guest
