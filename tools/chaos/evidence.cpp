#include "chaos/evidence.hpp"

#include <fmt/chrono.h>

#include <algorithm>
#include <cstring>

#include "base/error.hpp"

namespace nearwire::chaos {
namespace {

std::string clock_time(Time moment) {
  if (moment == 0) return "never";
  return fmt::format("{:%T}.{:03}", fmt::localtime(moment / kSecond), moment % kSecond / kMillisecond);
}

std::string describe_end(const Witness& witness) {
  const End& end = *witness.end;
  const Program& program = witness.record->program;
  return fmt::format(
      "    {} {} in {} ({}{}{}): wrote {} (offered {}), read {} ({} by TCP), {} hand-overs, error {}\n"
      "      opened {}, last write {}, last progress {}, awake {}, shut down {}, EOF {}, failed {}, closed "
      "{}\n",
      end.role == Role::kCaller ? "caller" : "answerer", to_string(end.local), witness.record->name,
      program.style.data(), program.plain != 0 ? ", plain" : "",
      program.default_sockets != 0 ? ", no keepalive" : "", end.wrote, end.offered, end.received.bytes,
      end.kernel_received, end.hand_overs, end.error == 0 ? "none" : strerrorname_np(end.error),
      clock_time(end.opened), clock_time(end.last_write), clock_time(end.progress), clock_time(end.awake),
      clock_time(end.shut_down), clock_time(end.eof), clock_time(end.failed), clock_time(end.closed));
}

}  // namespace

uint64_t Witness::key() const {
  return end->role == Role::kAnswerer && peer != nullptr ? peer->end->key : end->key;
}

Time Witness::last_alive(Time finish) const {
  const Time ended = end->failed != 0 ? end->failed : end->closed;
  const Time stopped = death != nullptr ? death->during.begin : finish;
  return ended != 0 ? std::min(ended, stopped) : stopped;
}

Evidence::Evidence(std::vector<Record> records, Timeline timeline)
    : records_(std::move(records)), timeline_(std::move(timeline)) {
  for (const Fault& fault : timeline_.faults) {
    for (const uint32_t address : fault.addresses) faults_by_address_[address].push_back(&fault);
  }
  for (const Record& record : records_) {
    for (const End& end : record.ends) {
      witnesses_.push_back({&end, &record, nullptr, first_death(record.program.listener, end.opened)});
    }
  }
  pair_ends();
  for (Witness& witness : witnesses_) {
    witness.peer_death =
        witness.peer != nullptr ? witness.peer->death : first_death(witness.end->remote, witness.end->opened);
  }
}

Evidence Evidence::read(const std::vector<std::filesystem::path>& folders) {
  std::vector<Record> records;
  Timeline timeline;
  for (const std::filesystem::path& folder : folders) {
    for (const auto& entry : std::filesystem::recursive_directory_iterator(folder)) {
      if (entry.path().extension() == kRecordExtension) records.push_back(read_record(entry.path()));
      if (entry.path().extension() == kTimelineExtension) timeline.read(entry.path());
    }
  }
  if (records.empty()) base::fail("there is no {} file to judge", kRecordExtension);
  if (timeline.finish == 0)
    base::fail("no {} file has a \"finish\" line: the run was cut short", kTimelineExtension);
  return {std::move(records), std::move(timeline)};
}

// Ports get reused. An answerer belongs to the caller with its key, or else to the last that opened before
// it.
void Evidence::pair_ends() {
  std::map<std::pair<Endpoint, Endpoint>, std::vector<Witness*>> callers;
  for (Witness& witness : witnesses_) {
    if (witness.end->role == Role::kCaller)
      callers[{witness.end->local, witness.end->remote}].push_back(&witness);
  }
  for (Witness& answerer : witnesses_) {
    const End& end = *answerer.end;
    if (end.role != Role::kAnswerer) continue;
    const auto& candidates = callers[{end.remote, end.local}];
    const auto best = std::ranges::max_element(candidates, {}, [&](const Witness* caller) {
      return std::tuple(caller->end->key == end.key, caller->end->opened <= end.opened, caller->end->opened);
    });
    if (best == candidates.end()) continue;
    answerer.peer = *best;
    (*best)->peer = &answerer;
  }
}

const Fault* Evidence::first_death(Endpoint listener, Time after) const {
  const auto faults = faults_by_address_.find(listener.address);
  if (faults == faults_by_address_.end()) return nullptr;
  for (const Fault* fault : faults->second) {
    const bool deadly = fault->is_crash() || fault->kind == FaultKind::kVmStop ||
                        (fault->kind == FaultKind::kProgramKill && fault->port == listener.port);
    if (deadly && fault->during.end >= after) return fault;
  }
  return nullptr;
}

std::vector<const Fault*> Evidence::faults_around(const End& end, Interval during) const {
  std::vector<const Fault*> found;
  for (const uint32_t address : {end.local.address, end.remote.address}) {
    const auto faults = faults_by_address_.find(address);
    if (faults == faults_by_address_.end()) continue;
    for (const Fault* fault : faults->second) {
      if (fault->during.end >= during.begin && fault->during.begin <= during.end) found.push_back(fault);
    }
  }
  std::ranges::sort(found);
  found.erase(std::unique(found.begin(), found.end()), found.end());
  return found;
}

bool Evidence::listened(Endpoint listener, Interval during) const {
  return std::ranges::any_of(records_, [&](const Record& record) {
    if (record.program.listener != listener || record.ends.empty()) return false;
    const Time since = record.ends.front().opened;
    const Fault* death = first_death(listener, since);
    return since <= during.begin && (death == nullptr || death->during.begin > during.end);
  });
}

std::vector<SocketState> Evidence::socket_states(const End& end, Interval during) const {
  std::vector<SocketState> found;
  for (const auto& flow : {std::pair(end.local, end.remote), std::pair(end.remote, end.local)}) {
    const auto states = timeline_.sockets.find(flow);
    if (states == timeline_.sockets.end()) continue;
    std::ranges::copy_if(states->second, std::back_inserter(found), [&](const SocketState& state) {
      return state.at >= during.begin && state.at <= during.end;
    });
  }
  std::ranges::sort(found, {}, &SocketState::at);
  return found;
}

std::string Evidence::describe(const Witness& witness, Time moment) const {
  constexpr size_t kMostFaults = 24;
  const End& end = *witness.end;
  const Script script(witness.key());
  std::string text =
      fmt::format("    at {}; key {:#x}: {} rounds of {} and {} bytes, window {}\n", clock_time(moment),
                  witness.key(), script.rounds, script.request_bytes, script.reply_bytes, script.window);
  text += describe_end(witness);
  text += witness.peer != nullptr
              ? describe_end(*witness.peer)
              : fmt::format("    no record of the other end, {}\n", to_string(end.remote));
  const auto states = socket_states(end, {moment, witness.last_alive(timeline_.finish)});
  for (const SocketState& state : std::span(states).last(std::min<size_t>(states.size(), 2))) {
    text +=
        fmt::format("    at {} one end's kernel had {} bytes unread and {} unacknowledged; next retry {}\n",
                    clock_time(state.at), state.unread, state.unacked, clock_time(state.retry));
  }
  const auto faults = faults_around(end, {moment - 4 * kSecond, std::max(moment + 2 * kSecond, end.failed)});
  for (const Fault* fault : std::span(faults).first(std::min(faults.size(), kMostFaults))) {
    const bool own = fault->hits(end.local.address);
    text += fmt::format("    {} to {} {} of {}{} {}\n", clock_time(fault->during.begin),
                        clock_time(fault->during.end), name_of(fault->kind),
                        to_string(own ? end.local.address : end.remote.address),
                        own && fault->hits(end.remote.address) ? " and its peer" : "", fault->note);
  }
  return text;
}

}  // namespace nearwire::chaos
