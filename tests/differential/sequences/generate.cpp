#include "sequences/generate.hpp"

#include <algorithm>
#include <sstream>

namespace nearwire::differential {
namespace {

template <typename Number>
rc::Gen<Number> below(size_t limit, Number least = 0) {
  return rc::gen::resize(rc::kNominalSize, rc::gen::inRange<Number>(least, static_cast<Number>(limit)));
}

// Mostly small, often across a chunk or a block of a channel's pool, and now and then enough to spill.
rc::Gen<uint32_t> sizes() {
  return rc::gen::weightedOneOf<uint32_t>({{32, below<uint32_t>(20)},
                                           {24, below<uint32_t>(1200)},
                                           {12, below<uint32_t>(70'000)},
                                           {4, below<uint32_t>(1'000'000)},
                                           {1, below<uint32_t>(4'000'000)}});
}

rc::Gen<Step> steps_of(Action action, size_t variants = 1, rc::Gen<uint32_t> size = rc::gen::just(0U)) {
  return rc::gen::build<Step>(
      rc::gen::set(&Step::action, rc::gen::just(action)), rc::gen::set(&Step::end, below<uint8_t>(2)),
      rc::gen::set(&Step::variant, below<uint8_t>(variants)), rc::gen::set(&Step::size, std::move(size)));
}

struct Kind {
  size_t weight;
  rc::Gen<Step> steps;
};

// Steps that end a connection's time on rings are `rare`, so that most of a sequence is spent there.
std::vector<Kind> kinds_of_step(size_t rare) {
  return {
      {90, steps_of(Action::kSend, std::size(kSendWays), sizes())},
      {80, steps_of(Action::kRecv, std::size(kRecvWays), sizes())},
      {6, steps_of(Action::kTrickle, std::size(kSendWays), below<uint32_t>(300'000, 1))},
      {6, steps_of(Action::kAwait, std::size(kAwaitWays), below<uint32_t>(20, 1))},
      {25, steps_of(Action::kPoll)},
      {15, steps_of(Action::kUnread)},
      {12 + 3 * rare, steps_of(Action::kWatch, std::size(kWatchModes))},
      {35 + 5 * rare, steps_of(Action::kEvents)},
      {4 * rare, steps_of(Action::kError)},
      {3 * rare, steps_of(Action::kAtMark)},
      {rare, steps_of(Action::kInLine, 2)},
      {rare, steps_of(Action::kPeer)},
      {3, steps_of(Action::kDuplicate)},
      {2 * rare, steps_of(Action::kUrgent, 1, below<uint32_t>(20, 1))},
      {2 * rare, steps_of(Action::kLowWater, 1, below<uint32_t>(40))},
      {4 * rare, steps_of(Action::kShutdown, 3)},
      {2, steps_of(Action::kClose)},
      {1, steps_of(Action::kReset)},
      {4 * rare, steps_of(Action::kFork, std::size(kReaderWays), sizes())},
      {6, steps_of(Action::kStandBy)},
      {3 * rare, steps_of(Action::kChildRecv, 1, sizes())},
      {rare, steps_of(Action::kChildSend, 1, below<uint32_t>(1000))},
      {3, steps_of(Action::kDismiss, std::size(kDismissals))},
      {2 * rare, steps_of(Action::kSucceed, std::size(kSuccessions))},
      {2 * rare, steps_of(Action::kPass)},
      {2 * rare, steps_of(Action::kDie)},
      {4, steps_of(Action::kMigrate)},
      {5, steps_of(Action::kRejoin)},
  };
}

rc::Gen<std::vector<Step>> sequences_of(const std::vector<Kind>& kinds) {
  std::vector<rc::Gen<Step>> lots;
  for (const Kind& kind : kinds) lots.insert(lots.end(), kind.weight, kind.steps);
  return rc::gen::container<std::vector<Step>>(
      rc::gen::mapcat(below<size_t>(lots.size()), [lots](size_t lot) { return lots[lot]; }));
}

// Sends, waits and a few other kinds, all as likely. Both ends begin by choosing how they are watched.
std::vector<Step> focused_sequence() {
  std::vector<Kind> kinds{{2, steps_of(Action::kSend, std::size(kSendWays), below<uint32_t>(20))},
                          {2, steps_of(Action::kEvents)}};
  for (const Kind& kind : kinds_of_step(1)) {
    if (*below<int>(4) == 3) kinds.push_back({1, kind.steps});
  }
  std::vector<Step> steps;
  for (const uint8_t end : {0, 1})
    steps.push_back({Action::kWatch, end, *below<uint8_t>(std::size(kWatchModes))});
  std::ranges::copy(*rc::gen::scale(0.6, sequences_of(kinds)), std::back_inserter(steps));
  return steps;
}

}  // namespace

rc::Gen<std::vector<Step>> sequences(Mix mix) {
  if (mix == Mix::kFocused) return rc::gen::exec(focused_sequence);
  return sequences_of(kinds_of_step(mix == Mix::kEndings ? 12 : 1));
}

std::vector<std::vector<Step>> rare_sequences() {
  using enum Action;
  const auto way = [](const auto& ways, std::string_view name) {
    return static_cast<uint8_t>(std::find(std::begin(ways), std::end(ways), name) - std::begin(ways));
  };
  const uint8_t edge = way(kWatchModes, "edge");
  const Step kill{kSucceed, 0, way(kSuccessions, "kill")};
  const auto heir_after_reset = [&](std::string_view succession) -> std::vector<Step> {
    return {{kSend, 1, 0, 12},    {kSucceed, 0, way(kSuccessions, succession)},
            {kRecv, 0, 0, 12},    {kShutdown, 0, SHUT_RDWR},
            {kLowWater, 0, 0, 2}, {kSend, 1, 0, 4},
            {kError, 0},          {kFork, 0, way(kReaderWays, "exec-outside"), 1}};
  };
  return {
      // A child takes the bytes that raised an edge, while the parent's own are unread.
      {{kWatch, 1, edge},
       {kEvents, 1},
       {kSend, 1, 0, 1},
       {kStandBy, 1},
       {kSend, 0, 0, 1},
       {kChildRecv, 1, 0, 1},
       {kEvents, 1}},
      // A shutdown raises an edge just after a wait has shown the reset for a peer's death.
      {{kWatch, 0, way(kWatchModes, "edge-out")},
       {kSend, 0, 0, 1},
       {kSend, 1, 0, 1},
       {kShutdown, 0, SHUT_WR},
       {kDie, 1},
       {kEvents, 0},
       {kShutdown, 0, SHUT_RD},
       {kEvents, 0}},
      // A child saves its ring's bytes for a splice, which is no news.
      {{kSend, 1, 0, 2},
       {kSucceed, 0, way(kSuccessions, "exit")},
       {kWatch, 0, edge},
       {kEvents, 0},
       {kRecv, 0, way(kRecvWays, "splice"), 1},
       {kEvents, 0}},
      // The reset for a peer's death is handed back behind bytes that have spilled.
      {{kSend, 0, 0, 1}, {kSend, 1, 0, 1'500'000}, {kDie, 1}, {kLowWater, 0, 0, 2}},
      {{kSend, 0, 0, 1}, {kSend, 1, 0, 1'500'000}, {kDie, 1}, {kPass, 0}, {kSend, 0, 0, 1}},
      // One write leaves a slot with arrivals that no wait has reported, and takes another.
      {{kWatch, 1, way(kWatchModes, "edge-in")},
       {kSend, 0, 0, 5},
       {kRecv, 0, way(kRecvWays, "splice"), 5},
       {kSend, 1, 0, 160'880},
       {kEvents, 1}},
      {{kWatch, 1, edge}, {kEvents, 1}, {kRejoin, 0}, {kLowWater, 0, 0, 2}, {kSend, 1, 0, 5}, {kEvents, 1}},
      // An orphan is left with unread bytes, and its VM is parted from the writer's.
      {{kSend, 0, 0, 1}, {kSucceed, 1, way(kSuccessions, "kill")}, {kMigrate, 0}, {kShutdown, 1, SHUT_WR}},
      {{kSend, 1, 0, 1}, {kSucceed, 0, way(kSuccessions, "kill")}, {kFork, 1}, {kMigrate, 0}, {kRejoin, 0}},
      // Either end goes while the agent is still serving a killed holder's heir.
      {kill, {kShutdown, 1, SHUT_RD}, {kDie, 0}, {kSend, 1, 0, 1}, {kShutdown, 1, SHUT_RD}},
      {kill, {kShutdown, 1, SHUT_WR}, {kDie, 1}, {kSend, 0, 0, 1}, {kPoll, 0}},
      {{kWatch, 0}, {kWatch, 1}, kill, {kReset, 1}},
      {kill, {kDie, 1}},
      // A reader that may have an heir dies on unread bytes, and its kernel sends a FIN.
      {{kStandBy, 1}, {kSend, 0, 0, 14}, {kSend, 1, 0, 375'597}, {kDie, 1}},
      // An heir has had all of its parent's ring, and hands the socket on after a reset.
      heir_after_reset("exit"),
      heir_after_reset("kill"),
  };
}

std::string to_text(const Replay& replay) {
  std::ostringstream text;
  text << (replay.ipv6 ? 6 : 4);
  for (const Step& step : replay.steps) {
    text << ',' << kActionNames[static_cast<int>(step.action)] << ':' << int{step.end} << ':'
         << int{step.variant} << ':' << step.size;
  }
  return text.str();
}

Replay from_text(std::string text) {
  std::ranges::replace_if(
      text, [](char each) { return each == ',' || each == ':'; }, ' ');
  std::istringstream words(text);
  int family = 0;
  words >> family;
  Replay replay{family == 6, {}};
  for (std::string name; words >> name;) {
    const auto* const action = std::ranges::find(kActionNames, name);
    int end = 0;
    int variant = 0;
    uint32_t size = 0;
    if (action == std::end(kActionNames) || !(words >> end >> variant >> size))
      throw std::invalid_argument("the replay has a bad step: " + name);
    replay.steps.push_back({static_cast<Action>(action - kActionNames), static_cast<uint8_t>(end),
                            static_cast<uint8_t>(variant), size});
  }
  return replay;
}

std::ostream& operator<<(std::ostream& out, const Step& step) {
  out << (step.end == 0 ? "client " : "server ") << kActionNames[static_cast<int>(step.action)];
  if (step.action == Action::kAwait) out << " by " << kAwaitWays[step.variant];
  if (step.action == Action::kSend || step.action == Action::kTrickle)
    out << " by " << kSendWays[step.variant];
  if (step.action == Action::kRecv) out << " by " << kRecvWays[step.variant];
  if (step.action == Action::kFork) out << " by " << kReaderWays[step.variant];
  if (step.action == Action::kDismiss) out << " by " << kDismissals[step.variant];
  if (step.action == Action::kSucceed) out << " by " << kSuccessions[step.variant];
  if (step.action == Action::kWatch) out << ' ' << kWatchModes[step.variant];
  if (step.action == Action::kShutdown) out << ' ' << std::array{"RD", "WR", "RDWR"}[step.variant];
  if (step.action == Action::kInLine) out << ' ' << int{step.variant};
  if (step.size != 0) out << ' ' << step.size;
  return out;
}

}  // namespace nearwire::differential
