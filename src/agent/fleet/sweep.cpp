#include "agent/fleet/sweep.hpp"

#include <algorithm>
#include <utility>

namespace nearwire::fleet {
namespace {

constexpr Time kGrain = 10ms;         // sweeps that fall due within it are merged
constexpr Time kAnswerDelay = 100ms;  // from a question to the look for its answer
constexpr Time kLately = 150ms;       // a peer that was heard within this is not asked
constexpr Time kSocketRest = 550ms;   // a socket answers one question in 500 ms at most
// Where a listing takes long, the looks for answers come less often.
constexpr int kRestPerWork = 8;
constexpr Time kLongestAnswerDelay = 400ms;
constexpr Time kAskingASuccessor = 1100ms;  // outlasts a partition of 1 s
constexpr Time kStaleQuestion = 1s;
constexpr int kLeastQuestions = 3;      // on a connection whose peer's address answers
constexpr Time kWatchingFinished = 1s;  // between two looks at whether such a socket has been written to
// Each sweep shares these among the peers that it asks. Any VM's answer speaks for its whole host, so many
// peers need no more than one of each.
constexpr size_t kQuestionsASweep = 16;
constexpr size_t kMostQuestions = 4;
constexpr size_t kPingsASweep = 12;
// Challenges go on until the socket hears its peer or is reset. The first few come at the socket's own pace.
constexpr int kEagerChallenges = 20;
constexpr int kMostChallenges = 80;
constexpr Time kLazyChallengeDelay = 2s;

// A finished socket comes last, since its peer may have rightly forgotten it, and would answer with a reset.
bool heard_earlier(const ListedSocket* one, const ListedSocket* other) {
  return std::tuple(one->connecting, one->finished, one->heard) <
         std::tuple(other->connecting, other->finished, other->heard);
}

bool heard_later(const ListedSocket* one, const ListedSocket* other) {
  return std::pair(!one->finished, one->heard) > std::pair(!other->finished, other->heard);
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
      if (hear(peer, sockets, hearing, orders)) to_ask.emplace_back(sockets);
    }
    if (open.due == kForever) cases_.erase(peer);
  }
  ask(to_ask, orders);
  return orders;
}

bool SweepPlanner::Hearing::awaits_answer(const ListedSocket& socket) const {
  return !socket.heard && listing.began + kGrain < open.first_asked.at(socket.cookie) + kAnswerDelay;
}

// The kernel measured the silence at some moment of the listing, and a close case is spared.
bool SweepPlanner::Hearing::predates_death(const ListedSocket& socket) const {
  if (!socket.heard) return false;
  const Time heard_by = *socket.heard + listing.lag;
  return heard_by < ruling.reset_before ||
         (heard_by < succeeded && !socket.finished && open.elders.contains(socket.cookie));
}

bool SweepPlanner::hear(const Address& peer, std::vector<const ListedSocket*>& sockets, Hearing& hearing,
                        SweepOrders& orders) {
  Ruling& ruling = hearing.ruling;
  OpenCase& open = hearing.open;
  note_elders(hearing);
  // An answer before this would look like the dead VM's last words, and the next would come 500 ms later.
  if (const Time first_question = ruling.reset_before + kGrain; hearing.now < first_question) {
    hearing.look_again(first_question);
    return false;
  }
  spare_finished(sockets, hearing);
  if (sockets.empty()) return false;
  if (hearing.heard + hearing.listing.lag + kGrain >= open.unanswered_since ||
      hearing.listing.began - open.last_question > kStaleQuestion + hearing.listing.lag) {
    open.unanswered_since.reset();
  }
  const bool is_doubted = needs_asking(hearing);
  const bool asks = ask_after_death(hearing, orders) || is_doubted;
  if (asks) {
    open.doubted_since = std::min(open.doubted_since, hearing.now);
    open.unanswered_since = open.unanswered_since.value_or(hearing.now);
    open.last_question = hearing.now;
  }
  // What answers at a doubted address may be a next owner.
  if (ruling.presumption != Presumption::kNone && hearing.heard >= open.doubted_since)
    ruling.challenge_before = std::max(ruling.challenge_before, open.doubted_since - kLately);
  sample(peer, hearing, orders);
  give_verdicts(hearing, orders);
  return asks;
}

// A dead VM's kernel may go on delivering. A socket that was there at the death is no next owner's for having
// heard that, so it has to answer for itself once there is one.
void SweepPlanner::note_elders(Hearing& hearing) {
  const Ruling& ruling = hearing.ruling;
  OpenCase& open = hearing.open;
  if (ruling.vacant_since == kNever) {
    if (ruling.reset_before != kNever) hearing.succeeded = ruling.challenge_before;
  } else if (std::exchange(open.death, ruling.vacant_since) != ruling.vacant_since) {
    open.elders.clear();
    for (const ListedSocket* socket : hearing.sockets) {
      if (!socket->connecting) open.elders.insert(socket->cookie);
    }
  }
}

// No call waits on a finished socket, and an error would make its program drop what it has yet to read. So it
// is left alone unless its peer fell silent in a crash.
void SweepPlanner::spare_finished(std::vector<const ListedSocket*>& sockets, Hearing& hearing) {
  const Ruling& ruling = hearing.ruling;
  if (ruling.reset_before == kNever) return;
  const auto is_spared = [&](const ListedSocket* socket) {
    const bool is_old = !socket->heard || hearing.predates_death(*socket);
    return socket->finished && (is_old ? ruling.exited : ruling.vacant_since != kNever);
  };
  if (std::erase_if(sockets, is_spared) != 0) hearing.look_again(hearing.now + kWatchingFinished);
  hearing.sockets = sockets;
}

// While nothing answers at the address, a sample speaks for all its sockets. Otherwise each is asked. Returns
// whether any socket may be the dead VM's.
bool SweepPlanner::ask_after_death(Hearing& hearing, SweepOrders& orders) {
  const auto& [listing, sockets, heard, ruling, open, now, lost, vacant, succeeded] = hearing;
  const std::map<uint64_t, Questioning> earlier = std::exchange(open.asked, {});
  const auto is_old = [&](const ListedSocket* socket) { return hearing.predates_death(*socket); };
  if (std::ranges::none_of(sockets, is_old)) return false;
  const bool has_spoken = heard >= ruling.reset_before;
  const Time wait = has_spoken || ruling.vacant_since == kNever ? kAskingASuccessor : kAnswerDelay;
  hearing.vacant = open.unanswered_since && listing.began + kGrain >= *open.unanswered_since + wait;
  if (hearing.vacant && now >= ruling.settled_at) return false;
  hearing.look_again(now + kAnswerDelay);
  if (!has_spoken || heard + listing.lag < listing.began - kSocketRest - kAnswerDelay) return true;
  for (const ListedSocket* socket : sockets) {
    if (!is_old(socket)) continue;
    const auto found = earlier.find(socket->cookie);
    // A socket that the first doubt found silent has been spoken for since then.
    const Time began = *socket->heard < open.doubted_since ? std::min(open.doubted_since, now) : now;
    Questioning& questioning = open.asked[socket->cookie] =
        found != earlier.end() ? found->second : Questioning{began};
    ++questioning.questions;
    orders.questions.push_back(socket);
  }
  return true;
}

// Also decides whether the peer is lost. That takes questions that have had the time for an answer.
bool SweepPlanner::needs_asking(Hearing& hearing) {
  const auto& [listing, sockets, heard, ruling, open, now, lost, vacant, succeeded] = hearing;
  const bool answered = heard + listing.lag >= ruling.doubted_from;
  const bool lately = answered && heard > listing.began - kLately;
  if (ruling.presumption == Presumption::kNone || lately) {
    open.asked_since.reset();
    open.first_asked.clear();
    if (ruling.presumption != Presumption::kNone)
      hearing.look_again(std::max(now, heard + kLately) + kAnswerDelay / 2);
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
      longest.finished || longest.heard >= ruling.parted_before)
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
  if (ruling.vacant_since != kNever && socket.dialled > ruling.vacant_since) return SocketVerdict::kKeep;
  if (hearing.lost && !hearing.awaits_answer(socket)) return SocketVerdict::kReset;
  if (hearing.predates_death(socket)) {
    const auto asked = hearing.open.asked.find(socket.cookie);
    // The question of this sweep has had no time for an answer.
    const bool is_silent = asked != hearing.open.asked.end() && asked->second.questions > kLeastQuestions &&
                           hearing.listing.began + kGrain >= asked->second.began + kAskingASuccessor;
    return hearing.vacant || is_silent ? SocketVerdict::kReset : SocketVerdict::kKeep;
  }
  if (socket.finished) return SocketVerdict::kKeep;
  if (socket.heard) {
    const bool may_be_older = *socket.heard < std::max(ruling.challenge_before, ruling.reset_before);
    return may_be_older ? SocketVerdict::kChallenge : SocketVerdict::kKeep;
  }
  // Without BPF, a challenge would count as the first segment of a rebuilt socket, and so as an answer from
  // its peer.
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
    if (may_challenge) orders.challenges.push_back(socket);
  }
  if (!in_doubt || open.challenges == kMostChallenges) return;
  open.doubted_since = std::min(open.doubted_since, hearing.now);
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
    // The one that was heard last is the likeliest to be a next owner's.
    const ListedSocket* latest = *std::ranges::min_element(sockets, heard_later);
    if (std::ranges::count(chosen, latest) == 0) chosen.push_back(latest);
    std::ranges::copy_if(chosen, std::back_inserter(orders.questions), [&](const ListedSocket* socket) {
      return !socket->connecting && (!socket->finished || chosen[0]->finished);
    });
    orders.pings.insert(orders.pings.end(), std::max<size_t>(1, kPingsASweep / peers.size()),
                        sockets[0]->peer);
  }
}

}  // namespace nearwire::fleet
