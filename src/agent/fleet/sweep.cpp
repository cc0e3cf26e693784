#include "agent/fleet/sweep.hpp"

#include <algorithm>
#include <utility>

namespace nearwire::fleet {
namespace {

constexpr Time kGrain = 10ms;         // sweeps that fall due within it are merged
constexpr Time kAnswerDelay = 100ms;  // from a question to the look for its answer
constexpr Time kLately = 150ms;       // a peer that was heard within this is not asked
constexpr Time kSocketRest = 550ms;   // a socket answers one stray SYN in 500 ms at most
// Where a listing takes long, the looks for answers come less often.
constexpr int kRestPerWork = 8;
constexpr Time kLongestAnswerDelay = 400ms;
constexpr Time kAskingASuccessor = 1100ms;  // outlasts a partition of 1 s
constexpr Time kStaleQuestion = 1s;
// Each sweep shares these among the peers that it asks. Any VM's answer speaks for its whole host, so many
// peers need no more than one of each.
constexpr size_t kQuestionsASweep = 16;
constexpr size_t kMostQuestions = 4;
constexpr size_t kPingsASweep = 12;
// Challenges go on until the socket hears its peer or is reset. The first few come at the socket's own pace.
constexpr int kEagerChallenges = 20;
constexpr int kMostChallenges = 80;
constexpr Time kLazyChallengeDelay = 2s;

bool heard_earlier(const ListedSocket* one, const ListedSocket* other) {
  return std::pair(one->connecting, one->heard) < std::pair(other->connecting, other->heard);
}

}  // namespace

void SweepPlanner::suspect(const Address& peer, Time now) {
  OpenCase& open = cases_[peer];
  open.due = now;
  open.looked = false;
  open.challenges = 0;
}

Time SweepPlanner::next_sweep() const {
  Time next = full_sweep_;
  for (const auto& [peer, open] : cases_) next = std::min(next, open.due);
  return next;
}

SweepPlanner::SweepScope SweepPlanner::due(Time now) const {
  SweepScope scope{.everything = full_sweep_ <= now, .peers = {}};
  for (const auto& [peer, open] : cases_) {
    if (open.due <= now + kGrain) scope.peers.insert(peer);
  }
  return scope;
}

SweepOrders SweepPlanner::sweep(const SweepScope& scope, const SocketListing& listing, const Consult& consult,
                                Time now) {
  std::map<Address, std::vector<const ListedSocket*>> by_peer;
  for (const Address& peer : scope.peers) by_peer.try_emplace(peer);
  for (const ListedSocket& socket : listing.sockets) {
    if (scope.everything || scope.peers.contains(socket.peer)) by_peer[socket.peer].push_back(&socket);
  }
  if (scope.everything) {
    full_sweep_ = kForever;
    std::erase_if(samples_, [&](const auto& entry) { return !by_peer.contains(entry.first); });
  }

  for (const auto& [peer, time] : listing.ping_answers) {
    if (const auto open = cases_.find(peer); open != cases_.end()) open->second.pinged = time;
  }

  SweepOrders orders;
  std::vector<Sockets> to_ask;
  for (auto& [peer, sockets] : by_peer) {
    OpenCase& open = cases_.try_emplace(peer, OpenCase{.looked = true}).first->second;
    if (!std::exchange(open.looked, true)) open.second_look = now + kSocketRest;
    open.due = open.second_look > now + kGrain ? open.second_look : kForever;
    if (!sockets.empty()) {
      Time heard = open.pinged;
      for (const ListedSocket* socket : sockets) heard = std::max(heard, socket->heard.value_or(kNever));
      Hearing hearing{listing, sockets, heard, consult(peer, heard), open, now};
      note_doomed(hearing);
      if (needs_asking(hearing)) to_ask.emplace_back(sockets);
      sample(peer, hearing, orders);
      give_verdicts(hearing, orders);
    }
    if (open.due == kForever) cases_.erase(peer);
  }
  ask(to_ask, orders);
  return orders;
}

bool SweepPlanner::Hearing::awaits_answer(const ListedSocket& socket) const {
  return !socket.heard && listing.began + kGrain < open.first_asked.at(socket.cookie) + kAnswerDelay;
}

void SweepPlanner::note_doomed(Hearing& hearing) {
  OpenCase& open = hearing.open;
  if (std::exchange(open.doomed_for, hearing.ruling.doomed_before) == open.doomed_for) return;
  open.doomed.clear();
  if (hearing.listing.began >= open.doomed_for) return;
  for (const ListedSocket* socket : hearing.sockets) open.doomed.insert(socket->cookie);
}

// Also decides whether the peer is lost. That takes questions that have had the time for an answer.
bool SweepPlanner::needs_asking(Hearing& hearing) {
  const auto& [listing, sockets, heard, ruling, open, now, lost] = hearing;
  const bool answered = heard + listing.lag >= ruling.doubted_from;
  const bool lately = answered && heard > listing.began - kLately;
  if (ruling.presumption == Presumption::kNone || lately) {
    open.asked_since.reset();
    open.first_asked.clear();
    if (ruling.presumption != Presumption::kNone)
      hearing.look_again(open.doomed.empty() ? std::max(now, heard + kLately) + kAnswerDelay / 2
                                             : now + kAnswerDelay);
    return false;
  }
  // Questions from before the agent stood still say nothing of the sockets that there are now.
  if (!open.asked_since || now - open.last_asked > kStaleQuestion) open.asked_since = now;
  open.last_asked = now;
  const std::map<uint64_t, Time> earlier = std::exchange(open.first_asked, {});
  for (const ListedSocket* socket : sockets) {
    if (socket->heard) continue;
    const auto found = earlier.find(socket->cookie);
    open.first_asked[socket->cookie] = found != earlier.end() ? found->second : now;
  }
  const Time least_asking = heard >= ruling.successor_from ? kAskingASuccessor : kAnswerDelay;
  hearing.lost = ruling.presumption == Presumption::kLost && !answered &&
                 listing.began + kGrain >= *open.asked_since + least_asking;
  if (lost) {
    open.second_look = now + kSocketRest;
    hearing.look_again(open.second_look);
    if (std::ranges::none_of(sockets, [&](const ListedSocket* each) { return hearing.awaits_answer(*each); }))
      return false;
  }
  // A verdict brings a sweep of its own, which should not find the cores busy with these.
  hearing.look_again(now + (ruling.presumption == Presumption::kLost
                                ? kAnswerDelay
                                : std::clamp(kRestPerWork * listing.lag, kAnswerDelay, kLongestAnswerDelay)));
  return true;
}

void SweepPlanner::sample(const Address& peer, Hearing& hearing, SweepOrders& orders) {
  Ruling& ruling = hearing.ruling;
  const ListedSocket& longest = **std::ranges::min_element(hearing.sockets, heard_earlier);
  if (ruling.presumption != Presumption::kNone || ruling.parted_before == kNever || longest.connecting ||
      longest.heard >= ruling.parted_before)
    return;
  PartitionSample& sample = samples_[peer];
  if (sample.partition != ruling.parted_before) {
    sample = {ruling.parted_before, longest.cookie, hearing.now};
    orders.questions.push_back(&longest);
  }
  if (hearing.now + kGrain < sample.asked + kAnswerDelay)
    return hearing.look_again(sample.asked + kAnswerDelay);
  // One that was reset had been silent far longer, so a coarse clock or a slow listing does no harm.
  sample.answered |= std::ranges::any_of(hearing.sockets, [&](const ListedSocket* each) {
    return each->cookie == sample.cookie &&
           each->heard >= sample.partition - hearing.listing.lag - kSocketRest;
  });
  if (!sample.answered) ruling.challenge_before = std::max(ruling.challenge_before, sample.partition);
}

SocketVerdict SweepPlanner::verdict_on(const ListedSocket& socket, const Hearing& hearing) {
  const Ruling& ruling = hearing.ruling;
  // It never called the dead VM, and the answer of a next owner may be waiting behind its announcement.
  if (ruling.doomed_before != kNever && socket.dialled > ruling.doomed_before) return SocketVerdict::kKeep;
  if (hearing.lost && !hearing.awaits_answer(socket)) return SocketVerdict::kReset;
  if (ruling.presumption == Presumption::kLost && hearing.open.doomed.contains(socket.cookie))
    return SocketVerdict::kReset;
  // The kernel measured the silence at some moment of the listing, and a close case is spared.
  if (socket.heard && *socket.heard + hearing.listing.lag < ruling.reset_before) return SocketVerdict::kReset;
  if (socket.heard) {
    const bool may_be_older = *socket.heard < std::max(ruling.challenge_before, ruling.reset_before);
    return may_be_older ? SocketVerdict::kChallenge : SocketVerdict::kKeep;
  }
  // A challenge would count as the first segment of a rebuilt socket, and so as an answer from its peer.
  const bool has_owner = ruling.challenge_before != kNever && ruling.presumption == Presumption::kNone;
  return has_owner && !socket.connecting ? SocketVerdict::kChallenge : SocketVerdict::kKeep;
}

void SweepPlanner::give_verdicts(Hearing& hearing, SweepOrders& orders) {
  if (hearing.now < hearing.ruling.settled_at) return hearing.look_again(hearing.ruling.settled_at);
  OpenCase& open = hearing.open;
  const bool may_challenge = hearing.now + kGrain >= open.next_challenge && open.challenges < kMostChallenges;
  bool in_doubt = false;
  for (const ListedSocket* socket : hearing.sockets) {
    const SocketVerdict verdict = verdict_on(*socket, hearing);
    if (verdict == SocketVerdict::kReset) orders.resets.push_back(socket);
    if (verdict != SocketVerdict::kChallenge) continue;
    in_doubt = true;
    if (!may_challenge) continue;
    orders.challenges.push_back(socket);
    // A living peer ignores a challenge. Its answer to a question is what ends them.
    if (open.challenges > 0) orders.questions.push_back(socket);
  }
  if (!in_doubt || open.challenges == kMostChallenges) return;
  if (may_challenge)
    open.next_challenge =
        hearing.now + (++open.challenges < kEagerChallenges ? kSocketRest : kLazyChallengeDelay);
  hearing.look_again(open.next_challenge);
}

void SweepPlanner::ask(const std::vector<Sockets>& peers, SweepOrders& orders) {
  for (const Sockets& sockets : peers) {
    // The sockets that have been silent longest are the ones whose peers are free to answer.
    std::vector<const ListedSocket*> chosen(
        std::min(sockets.size(), std::clamp<size_t>(kQuestionsASweep / peers.size(), 1, kMostQuestions)));
    std::ranges::partial_sort_copy(sockets, chosen, heard_earlier);
    std::ranges::copy_if(chosen, std::back_inserter(orders.questions),
                         [](const ListedSocket* socket) { return !socket->connecting; });
    orders.pings.insert(orders.pings.end(), std::max<size_t>(1, kPingsASweep / peers.size()),
                        sockets[0]->peer);
  }
}

}  // namespace nearwire::fleet
