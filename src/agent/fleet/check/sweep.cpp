#include "agent/fleet/check/sweep.hpp"

#include <algorithm>
#include <utility>

namespace nearwire::fleet {
namespace {

// Where a listing takes long, the looks for answers come less often.
constexpr int kRestPerWork = 8;
constexpr int kLeastQuestions = 3;  // on a connection whose peer's address answers
// Each sweep shares these among the peers that it asks. Any VM's answer speaks for its whole host, so many
// peers need no more than one of each.
constexpr size_t kQuestionsASweep = 16;
constexpr size_t kMostQuestions = 4;
constexpr size_t kPingsASweep = 12;
constexpr size_t kPleasForAll = 8;  // of a dead VM's sockets, on one of them
constexpr size_t kPleasForOne = 2;
// Challenges go on until the socket hears its peer or is reset. The first few come at the socket's own pace.
constexpr int kEagerChallenges = 20;
constexpr int kLazyChallenges = 80;
// While nothing answers at a doubted address, so many sockets at most are challenged or queried in a sweep.
// Asking all of a large VM's would take so long that every question was stale before it could count.
constexpr size_t kMostIntoSilence = 1024;
// A review asks about all of a VM's sockets at once, and repeats none before all could have been answered.
constexpr std::chrono::microseconds kToAnswerQuery{50};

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
  if (std::exchange(open.challenges, 0) >= kLazyChallenges) open.next_challenge = kNever;
}

void SweepPlanner::note_reply(const SocketQuery& reply, Time now) {
  const auto found = cases_.find(reply.flow.remote.address);
  if (found == cases_.end()) return;
  OpenCase& open = found->second;
  const bool was_claimed = open.queries.finding(reply.cookie).is_claimed;
  open.queries.note(reply);
  if (reply.state == SocketQuery::State::kGone ||
      (reply.is_reply_of_dead() && reply.state != SocketQuery::State::kWasNotDeads && !was_claimed))
    open.due = std::min(open.due, now + kGrain);
}

Time SweepPlanner::next_sweep() const {
  Time next = std::min(full_sweep_, querying_);
  for (const auto& [peer, open] : cases_) next = std::min(next, open.due);
  return next;
}

SweepPlanner::SweepScope SweepPlanner::due(Time now) const {
  SweepScope scope{.everything = std::min(full_sweep_, querying_) <= now, .peers = {}};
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
  const bool is_querying = scope.everything && querying_ <= now;
  if (is_querying) {
    querying_ = kForever;
    unqueried_.clear();
  }
  if (scope.everything) {
    full_sweep_ = kForever;
    std::erase_if(samples_, [&](const auto& entry) { return !by_peer.contains(entry.first); });
  }

  for (const auto& [peer, time] : listing.ping_answers) {
    if (const auto open = cases_.find(peer); open != cases_.end())
      open->second.heard = std::max(open->second.heard, time);
  }

  SweepOrders orders;
  std::vector<Sockets> to_ask;
  for (auto& [peer, sockets] : by_peer) {
    OpenCase& open = cases_.try_emplace(peer, OpenCase{.looked = true}).first->second;
    if (!std::exchange(open.looked, true)) open.second_look = now + kSocketRest;
    open.due = open.second_look > now + kGrain ? open.second_look : kForever;
    for (const ListedSocket* socket : sockets) {
      open.heard = std::max(open.heard, socket->heard.value_or(kNever));
      open.queries.note_heard(socket->cookie, socket->heard.value_or(kNever));
    }
    // This comes first, since a discount may move the question past its answer.
    if (open.heard + listing.lag + kGrain >= open.unanswered_since) open.unanswered_since.reset();
    if (listing.began > open.planned + kLately) open.discount(listing.began - open.planned);
    if (is_querying) open.query_before = now - kLately;
    if (!sockets.empty()) {
      Hearing hearing{listing, sockets, open.heard, consult(peer, open.heard), open, now};
      if (is_querying && !hearing.ruling.has_agent) unqueried_[peer] = open.query_before;
      if (hearing.ruling.has_agent && unqueried_.contains(peer))
        open.query_before = unqueried_.extract(peer).mapped();
      if (hear(peer, sockets, hearing, orders)) to_ask.emplace_back(sockets);
    }
    open.planned = open.due;
    if (open.due == kForever) cases_.erase(peer);
  }
  // Any listing reads the answers of all peers, in its scope or not.
  for (const auto& [peer, asked] : listing.ping_questions) {
    if (const auto open = cases_.find(peer); open != cases_.end() && open->second.times_pings)
      orders.for_node.push_back(
          {.state = SocketQuery::State::kPinged, .flow = {{}, {peer, 0}}, .asked = asked});
  }
  ask(to_ask, orders);
  return orders;
}

// Nothing was asked while the agent stood still, and a link that was down may have come back at the very end.
void SweepPlanner::OpenCase::discount(Time lost) {
  if (asked_since) *asked_since += lost;
  if (unanswered_since) *unanswered_since += lost;
  for (auto& [cookie, questioning] : asked) questioning.began += lost;
  if (looks_to_trust_link > 0) unplugged += lost;
}

// A link may have come back at the very end of the first look that finds it, which can wait long for a lock.
// Its search for neighbours then takes a second more. So that time runs from the sweep after that look.
void SweepPlanner::Hearing::look_for_link() {
  if (listing.is_unplugged && listing.is_unplugged()) {
    open.unplugged = now;
    open.looks_to_trust_link = 2;
  } else if (open.looks_to_trust_link > 0 && now > open.unplugged &&
             listing.began < open.unplugged + kAskingThroughACut) {
    open.unplugged = now;
    --open.looks_to_trust_link;
  }
}

bool SweepPlanner::Hearing::awaits_answer(const ListedSocket& socket) const {
  return !socket.heard && listing.began + kGrain < open.first_asked.at(socket.cookie) + kTick;
}

std::optional<Time> SweepPlanner::Hearing::last_sign(const ListedSocket& socket) const {
  const Time present = open.queries.finding(socket.cookie).present;
  return present == kNever ? socket.heard : std::max(present, socket.heard.value_or(kNever));
}

// A miss proves nothing by itself: CRIU may be rebuilding the other end, or the address may
// lead elsewhere. The peer may not have finished the handshake, either. So the socket must have been asked,
// and be older than the news of a death there. If it is only older than a new owner or a partition, the
// address must have gone on answering too.
bool SweepPlanner::Hearing::is_disowned(const ListedSocket& socket) const {
  const Queries::Finding finding = open.queries.finding(socket.cookie);
  if (!ruling.has_agent || socket.finished || finding.misses < 2) return false;
  const bool follows_death = ruling.drained_by != kNever && socket.heard < ruling.drained_by;
  if (follows_death && predates_death(socket)) return true;
  if (socket.is_unconfirmed || !(follows_death || predates_change(socket))) return false;
  const Time asked_from =
      std::max({finding.first_miss, open.unplugged, follows_death ? kNever : open.unheard});
  return finding.last_miss >= asked_from + kAskingThroughACut;
}

bool SweepPlanner::Hearing::predates_change(const ListedSocket& socket) const {
  return socket.heard && *last_sign(socket) + listing.lag < ruling.challenge_before;
}

// The kernel measured the silence at some moment of the listing, and a close case is spared.
bool SweepPlanner::Hearing::predates_death(const ListedSocket& socket) const {
  if (!socket.heard) return socket.heard_by < ruling.reset_before;
  const Time heard_by = *last_sign(socket) + listing.lag;
  return heard_by < ruling.reset_before ||
         (heard_by < succeeded && !socket.finished && open.elders.contains(socket.cookie));
}

bool SweepPlanner::hear(const Address& peer, std::vector<const ListedSocket*>& sockets, Hearing& hearing,
                        SweepOrders& orders) {
  Ruling& ruling = hearing.ruling;
  OpenCase& open = hearing.open;
  note_elders(hearing);
  ping_for_host(peer, hearing, orders);
  if (ruling.needs_claim) spare_unclaimed(sockets, hearing, orders);
  // An answer before this would look like the dead VM's last words, and the next would come 500 ms later.
  if (const Time first_question = ruling.reset_before + kGrain; hearing.now < first_question) {
    hearing.look_again(first_question);
    return false;
  }
  spare_finished(sockets, hearing);
  spare_strangers(sockets, hearing);
  if (sockets.empty()) return false;
  ask_dead_vms_host(peer, hearing, orders);
  if (hearing.listing.began - open.last_question > kStaleQuestion + hearing.listing.lag)
    open.unanswered_since.reset();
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

// Whatever has the address answers a ping, and that may be a next owner on another host. So the answers count
// only once the connection that had been silent longest has answered too.
void SweepPlanner::ping_for_host(const Address& peer, Hearing& hearing, SweepOrders& orders) {
  OpenCase& open = hearing.open;
  open.times_pings = false;
  if (!hearing.ruling.wants_ping) return open.sponsor.reset();
  orders.pings.push_back(peer);
  hearing.look_again(hearing.now + kTick);
  if (!open.sponsor)
    open.sponsor = {(*std::ranges::min_element(hearing.sockets, heard_earlier))->cookie, hearing.now};
  for (const ListedSocket* socket : hearing.sockets) {
    if (socket->cookie != open.sponsor->first || socket->connecting || socket->finished) continue;
    open.times_pings = socket->heard && *socket->heard + hearing.listing.lag + kGrain >= open.sponsor->second;
    if (!open.times_pings) orders.pleas.insert(orders.pleas.end(), kPleasForOne, socket);
  }
}

// A dead VM's kernel may go on delivering. A socket that was there at the death is no next owner's for having
// heard that, so it has to answer for itself once there is one. After late news, or if the next owner came
// first, the elders may include its sockets.
void SweepPlanner::note_elders(Hearing& hearing) {
  const Ruling& ruling = hearing.ruling;
  OpenCase& open = hearing.open;
  if (ruling.vacant_since == kNever) {
    if (ruling.reset_before > open.death - kPromptNote / 2 && open.noted <= open.death + kPromptNote)
      hearing.succeeded = ruling.challenge_before;
  } else if (std::exchange(open.death, ruling.vacant_since) != ruling.vacant_since) {
    open.noted = hearing.listing.began;
    open.was_vacant = false;
    open.elders.clear();
    open.strangers.clear();
    for (const ListedSocket* socket : hearing.sockets) {
      if (!socket->connecting) open.elders.insert(socket->cookie);
    }
  }
}

// Its kernel may have bytes left, which a paused VM cannot ask for. The reply says whether it can, and shows
// how far a queue has let the questions through.
void SweepPlanner::ask_dead_vms_host(const Address& peer, Hearing& hearing, SweepOrders& orders) {
  using enum SocketQuery::State;
  Ruling& ruling = hearing.ruling;
  const bool is_early = hearing.now < hearing.open.noted + kAskingThroughACut;
  if ((is_early && ruling.remains != kNothingRemains) || ruling.answered_until != kForever ||
      ruling.is_delivering)
    orders.for_node.push_back({.state = kAskedOfRemains, .flow = {{}, {peer, 0}}, .asked = hearing.now});
  const bool may_deliver = ruling.remains >= kLinkRemains && hearing.now < hearing.open.death + kLongestDrain;
  if (may_deliver || (is_early && ruling.remains == kRemainsUnknown))
    ruling.needs_link = ruling.rests_on_asking = true;
}

// The dead VM only stands in for the peer. While there is a presumption too, that alone is looked into.
// Otherwise each socket that its host claims is asked whenever it falls silent, for as long as it lasts.
void SweepPlanner::spare_unclaimed(std::vector<const ListedSocket*>& sockets, Hearing& hearing,
                                   SweepOrders& orders) {
  Ruling& ruling = hearing.ruling;
  Queries& queries = hearing.open.queries;
  for (const ListedSocket* socket : sockets) {
    const Queries::Finding finding = queries.finding(socket->cookie);
    if (socket->connecting ||
        (finding.is_claimed ? socket->finished : finding.disclaimed >= ruling.reset_before))
      continue;
    const Time first = std::max(hearing.now, ruling.reset_before + kGrain);
    if (queries.try_to_ask(socket->cookie, first, hearing.now + kGrain))
      orders.queries_of_dead.push_back(socket);
    hearing.look_again(queries.next_try(socket->cookie));
  }
  if (ruling.presumption != Presumption::kNone) {
    ruling.reset_before = kNever;
    return;
  }
  std::erase_if(sockets, [&](const ListedSocket* each) {
    const Queries::Finding finding = queries.finding(each->cookie);
    // A departed VM may be in its blackout, while the dead VM's kernel still delivers.
    if (ruling.needs_link && (ruling.owes_bytes() || !hearing.predates_death(*each))) return true;
    // No other host speaks for an earlier owner that has died on this one.
    if (each->heard && *each->heard + hearing.listing.lag < ruling.drained_by) return false;
    const bool may_be_dead = finding.may_be_dead || queries.is_ignored(each->cookie);
    return !finding.is_claimed && !(may_be_dead && ruling.takes_maybe && hearing.predates_death(*each));
  });
  if (!std::ranges::all_of(sockets, &ListedSocket::finished)) hearing.look_again(hearing.now + kTick);
  ruling = {.reset_before = hearing.listing.began - kLately, .needs_link = true};
  hearing.sockets = sockets;
}

// No call waits on a finished socket, and an error would make its program drop what it has yet to read. So it
// is left alone after its peer's death, until it is written to.
void SweepPlanner::spare_finished(std::vector<const ListedSocket*>& sockets, Hearing& hearing) {
  const Ruling& ruling = hearing.ruling;
  if (ruling.reset_before == kNever) return;
  const auto is_spared = [&](const ListedSocket* socket) {
    const bool is_old = !socket->heard || hearing.predates_death(*socket);
    return socket->finished && (is_old || ruling.vacant_since != kNever);
  };
  if (std::erase_if(sockets, is_spared) != 0) hearing.look_again(hearing.now + kWatchingFinished);
  hearing.sockets = sockets;
}

// A dead VM's kernel only delivers what is left. It takes no more bytes, and does not come back after a
// silence.
void SweepPlanner::spare_strangers(std::vector<const ListedSocket*>& sockets, Hearing& hearing) {
  const Ruling& ruling = hearing.ruling;
  OpenCase& open = hearing.open;
  if (ruling.vacant_since == kNever) return;
  for (const ListedSocket* socket : sockets) {
    const bool is_elder = open.elders.contains(socket->cookie);
    const bool was_there = is_elder && open.noted <= open.death + kPromptNote;
    if (socket->heard < ruling.reset_before || was_there) continue;
    // It may be a next owner's, which a paused VM cannot ask.
    hearing.ruling.rests_on_asking |= !is_elder;
    if ((socket->spoke >= ruling.successor_from && !socket->has_bytes_to_send) ||
        (open.was_vacant && !is_elder) || socket->heard > open.death + kLongestDrain)
      open.strangers.insert(socket->cookie);
  }
  if (ruling.on_strangers != Presumption::kNone) return;
  const auto is_strangers = [&](const ListedSocket* socket) {
    return open.strangers.contains(socket->cookie);
  };
  // The case stays open, so that the next news still finds them known.
  if (std::erase_if(sockets, is_strangers) != 0 && hearing.now + kGrain < open.death + kLongestDrain)
    hearing.look_again(open.death + kLongestDrain);
  if (sockets.empty()) open.asked_since.reset();
  hearing.sockets = sockets;
}

// While nothing answers at the address, a sample speaks for all its sockets. Otherwise each is asked. Returns
// whether any socket may be the dead VM's.
bool SweepPlanner::ask_after_death(Hearing& hearing, SweepOrders& orders) {
  auto& [listing, sockets, heard, ruling, open, now, lost, vacant, succeeded, is_taken] = hearing;
  std::map<uint64_t, Questioning> earlier = std::exchange(open.asked, {});
  const auto is_old = [&](const ListedSocket* socket) { return hearing.predates_death(*socket); };
  if (std::ranges::none_of(sockets, is_old)) return false;
  if (ruling.needs_link) {
    hearing.look_for_link();
    if (now < open.unplugged + kAskingThroughACut) ruling.answered_until = kNever;
  }
  // Questions whose silence was excused until a next owner came do not count against that one.
  if (open.unanswered_since && *open.unanswered_since + kAskingThroughACut + kTick < succeeded)
    open.unanswered_since = now;
  const bool has_spoken = heard >= ruling.reset_before;
  const Time wait =
      has_spoken || ruling.vacant_since == kNever || ruling.owes_bytes() ? kAskingThroughACut : kTick;
  hearing.vacant = open.unanswered_since && listing.began + kGrain >= *open.unanswered_since + wait &&
                   ruling.answered_until >= *open.unanswered_since + wait - kTick;
  open.was_vacant |= hearing.vacant;
  if (hearing.vacant && now >= ruling.settled_at) return false;
  hearing.look_again(now + kTick);
  if (!has_spoken || heard + listing.lag < listing.began - kSocketRest - kTick) {
    open.asked = std::move(earlier);
    orders.pleas.insert(orders.pleas.end(), kPleasForAll, *std::ranges::find_if(sockets, is_old));
    return true;
  }
  for (const ListedSocket* socket : sockets) {
    if (!is_old(socket)) continue;
    const auto found = earlier.find(socket->cookie);
    // A socket that the first doubt found silent has been spoken for since then.
    const Time began = socket->heard < open.doubted_since ? std::min(open.doubted_since, now) : now;
    Questioning& questioning = open.asked[socket->cookie] =
        found != earlier.end() ? found->second : Questioning{began};
    if (++questioning.questions == kLeastQuestions) questioning.enough = now;
    orders.questions.push_back(socket);
    orders.pleas.insert(orders.pleas.end(), kPleasForOne, socket);
  }
  return true;
}

// Also decides whether the peer is lost. That takes questions that have had the time for an answer.
bool SweepPlanner::needs_asking(Hearing& hearing) {
  const auto& [listing, sockets, heard, ruling, open, now, lost, vacant, succeeded, is_taken] = hearing;
  const bool answered = heard + listing.lag >= ruling.doubted_from;
  const bool lately = answered && heard > listing.began - kLately;
  if (ruling.presumption == Presumption::kNone || lately) {
    open.asked_since.reset();
    open.first_asked.clear();
    if (ruling.presumption != Presumption::kNone)
      hearing.look_again(std::max(now, heard + kLately) + kTick / 2);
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
  const bool is_lost = ruling.presumption == Presumption::kLost;
  // Most doubts end with the first questions, and the look may take a lock.
  if (ruling.rests_on_asking && (is_lost || now + kGrain >= *open.asked_since + kTick))
    hearing.look_for_link();
  // A link that has just come back may first have to find its neighbours. What has answered just after a
  // death may be a next owner too.
  const bool has_spoken =
      ruling.vacant_since != kNever && ruling.reset_before != kNever && heard >= ruling.reset_before;
  // An idle socket's silence says nothing before it is asked, whereas one with bytes to send asks by itself.
  // That is not enough if a next owner may have been heard, since this VM may only just have arrived.
  const bool is_idle = std::ranges::none_of(sockets, &ListedSocket::has_bytes_to_send);
  const Time least_asking =
      heard >= ruling.successor_from || (has_spoken && (is_idle || is_taken)) || ruling.owes_bytes()
          ? kAskingThroughACut
          : kTick;
  const Time spared_from =
      std::max(ruling.rests_on_asking ? open.unplugged : kNever, has_spoken ? heard + kLately : kNever);
  hearing.lost = is_lost && !answered && listing.began >= spared_from + kAskingThroughACut &&
                 listing.began + kGrain >= *open.asked_since + least_asking &&
                 ruling.answered_until >= *open.asked_since;
  if (lost) {
    open.second_look = now + kSocketRest;
    hearing.look_again(open.second_look);
    if (std::ranges::none_of(sockets, [&](const ListedSocket* each) { return hearing.awaits_answer(*each); }))
      return false;
  }
  // A verdict brings a sweep of its own, which should not find the cores busy with these.
  hearing.look_again(now + (ruling.presumption == Presumption::kLost
                                ? kTick
                                : std::clamp(kRestPerWork * listing.lag, kTick, kLongestAnswerDelay)));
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
  if (hearing.now + kGrain < sample.asked + kTick) return hearing.look_again(sample.asked + kTick);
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
  if (socket.dialled > ruling.last_call) return SocketVerdict::kKeep;
  if (!hearing.lost && hearing.now < hearing.open.queries.finding(socket.cookie).delivering + kLongestDrain)
    return SocketVerdict::kKeep;
  const bool is_spared = ruling.vacant_since != kNever && ruling.on_strangers != Presumption::kLost &&
                         hearing.open.strangers.contains(socket.cookie);
  if (hearing.lost && !hearing.awaits_answer(socket) && !is_spared) return SocketVerdict::kReset;
  if (hearing.is_disowned(socket)) return SocketVerdict::kReset;
  if (hearing.predates_death(socket)) {
    const auto asked = hearing.open.asked.find(socket.cookie);
    // The question of this sweep has had no time for an answer.
    const bool is_silent = asked != hearing.open.asked.end() && asked->second.questions > kLeastQuestions &&
                           hearing.listing.began + kGrain >= asked->second.began + kAskingThroughACut &&
                           ruling.answered_until >= asked->second.enough;
    return hearing.vacant || is_silent ? SocketVerdict::kReset : SocketVerdict::kKeep;
  }
  if (socket.finished) return SocketVerdict::kKeep;
  // The kernel that lacks the other end then has the last word.
  if (hearing.open.queries.finding(socket.cookie).misses > 0) return SocketVerdict::kChallenge;
  if (const std::optional<Time> sign = hearing.last_sign(socket)) {
    const bool may_be_older = *sign < std::max(ruling.challenge_before, ruling.reset_before);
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
  const bool may_challenge = hearing.now + kGrain >= open.next_challenge;
  bool in_doubt = false;
  bool is_at_stake = false;
  if (hearing.heard < hearing.listing.began - kSocketRest) open.unheard = hearing.now;
  const bool is_silent = hearing.ruling.presumption != Presumption::kNone &&
                         hearing.heard + hearing.listing.lag < hearing.listing.began - kSocketRest;
  size_t asks_left = is_silent ? kMostIntoSilence : SIZE_MAX;
  for (const ListedSocket* socket : hearing.sockets) {
    const bool is_missed = open.queries.finding(socket->cookie).misses > 0 && !socket->finished;
    if (is_missed && (hearing.ruling.reset_before != kNever || hearing.predates_change(*socket))) {
      hearing.look_for_link();
      orders.pleas.push_back(socket);
      is_at_stake = true;
    }
    const SocketVerdict verdict = verdict_on(*socket, hearing);
    if (verdict == SocketVerdict::kReset) {
      orders.resets.push_back(socket);
      continue;
    }
    if (asks_left == 0) continue;
    const bool is_queried = query(*socket, verdict == SocketVerdict::kChallenge, hearing, orders);
    if (is_queried || verdict == SocketVerdict::kChallenge) --asks_left;
    if (verdict != SocketVerdict::kChallenge) continue;
    in_doubt = true;
    // The reply may be slow, and a miss counts only from when the address has answered.
    is_at_stake |= is_queried && hearing.predates_change(*socket);
    // A kernel that lacks the connection answers each, so under loss more than the socket's pace is of use.
    if (may_challenge || is_queried)
      orders.challenges.insert(orders.challenges.end(), is_missed ? 2 : 1, socket);
  }
  if (is_at_stake) orders.pings.insert(orders.pings.end(), 2, hearing.sockets[0]->peer);
  if (!in_doubt) return;
  open.doubted_since = std::min(open.doubted_since, hearing.now);
  if (may_challenge) {
    ++open.challenges;
    open.next_challenge = hearing.now + (open.challenges < kEagerChallenges  ? kSocketRest
                                         : open.challenges < kLazyChallenges ? kLazyChallengeDelay
                                                                             : kLastChallengeDelay);
  }
  hearing.look_again(open.next_challenge);
}

// A socket that has been sent a keepalive first gets the time for an answer.
bool SweepPlanner::query(const ListedSocket& socket, bool is_challenged, Hearing& hearing,
                         SweepOrders& orders) {
  if (!hearing.ruling.has_agent || socket.connecting || socket.finished) return false;
  const bool is_asked = is_challenged || hearing.predates_death(socket);
  const bool may_have_missed_reset = socket.held && !hearing.open.queries.finding(socket.cookie).is_unknown &&
                                     hearing.last_sign(socket).value_or(kNever) < hearing.open.query_before;
  if (!is_asked && !may_have_missed_reset) return false;
  Queries& queries = hearing.open.queries;
  const Time slack =
      is_asked ? 0ms : duration_cast<Time>(kToAnswerQuery * std::ssize(hearing.listing.sockets));
  const bool is_due =
      queries.try_to_ask(socket.cookie, hearing.now + (is_asked ? kTick : 0ms), hearing.now + kGrain, slack);
  if (is_due) orders.queries.push_back(&socket);
  hearing.look_again(queries.next_try(socket.cookie, slack));
  return is_due;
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
