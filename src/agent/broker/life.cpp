#include "agent/broker/life.hpp"

#include <algorithm>

namespace nearwire::agent::life {
namespace {

using enum State;
using enum Event;
using enum Effect;

struct Row {
  std::vector<State> from;
  Event event;
  State next;
  std::vector<Effect> effects;
};

// clang-format off
const std::vector<Row>& table() {
  static const std::vector<State> sure{kRecovering, kPresent};  // once any search under way has ended
  static const std::vector<State> leaving{kSealingOrphans, kSealing, kRechecking};
  static const std::vector<State> departed{kDeparted, kDepartedEarlier};
  static const std::vector<Row> rows{
    {{kNew},                    kAdmitClean,         kPresent,         {kOpenDoor}},
    {{kNew},                    kAdmitUsed,          kRecovering,      {kSealOrphans}},

    {{kRecovering},             kOrphansSealed,      kPresent,         {kOpenDoor}},
    {{kRecovering},             kOrphansRemain,      kUnsure,          {kOpenDoor}},
    {{kRecovering},             kOrphansTakeTooLong, kRecovering,      {kDismiss, kSealOrphans}},
    {{kPresent},                kGetDoor,            kPresent,         {kOpenDoor}},
    {{kUnsure},                 kGetDoor,            kRecovering,      {kSealOrphans}},

    {{kPresent},                kDepart,             kSealing,         {kShutDoor, kDismiss, kAwaitSeals}},
    {{kRecovering, kUnsure},    kDepart,             kSealingOrphans,  {kShutDoor, kDismiss, kSealOrphans}},
    {{kUnsealed},               kDepart,             kSealingOrphans,  {kSealOrphans}},
    {{kDepartedEarlier},        kDepart,             kRechecking,      {kSealOrphans}},
    {{kDeparted},               kDepart,             kDeparted,        {kStore, kConfirmDeparture}},
    {{kSealingOrphans},         kOrphansSealed,      kSealing,         {kAwaitSeals}},
    {{kSealingOrphans},         kOrphansRemain,      kUnsealed,        {kRollBack}},
    {{kRechecking},             kOrphansRemain,      kUnsealed,        {kRollBack}},
    {{kRechecking},             kOrphansSealed,      kDeparted,        {kStore, kConfirmDeparture}},
    {{kSealing},                kSealsFinished,      kDeparted,        {kStore, kTellFleetOfDeparture,
                                                                        kConfirmDeparture}},
    {{kSealing},                kSealsTakeTooLong,   kSealing,         {kTimeOut}},

    {{kSealing, kDeparted},     kArrive,             kPresent,         {kCancelDeparture, kOpenDoor}},
    {{kSealingOrphans, kUnsealed, kDepartedEarlier, kRechecking},
                                kArrive,             kRecovering,      {kCancelDeparture, kSealOrphans}},

    {sure,                      kStop,               kGone,            {kStore, kShutDoor, kDismiss, kLetGo}},
    {{kUnsure},                 kStop,               kGone,            {kStore, kShutDoor, kDismiss, kSealOrphans,
                                                                        kLetGo}},
    {sure,                      kRelease,            kReleased,        {kStore, kShutDoor, kDismiss}},
    {{kUnsure},                 kRelease,            kReleased,        {kStore, kShutDoor, kDismiss, kSealOrphans}},
    {sure,                      kEnd,                kGone,            {kStore, kShutDoor, kDismiss, kLetGo}},
    {{kUnsure, kUnsealed},      kEnd,                kGone,            {kStore, kShutDoor, kDismiss, kSealOrphans,
                                                                        kLetGo}},
    {sure,                      kDieUnseen,          kDead,            {kStore, kShutDoor, kDismiss, kLetGo}},
    {{kUnsure, kUnsealed},      kDieUnseen,          kDead,            {kStore, kShutDoor, kDismiss, kSealOrphans,
                                                                        kLetGo}},
    // Its programs are its next host's.
    {{kUnsealed},               kStop,               kGone,            {kStore, kSealOrphans, kLetGo}},
    {leaving,                   kStop,               kGone,            {kStore, kCancelDeparture, kLetGo}},
    {leaving,                   kEnd,                kGone,            {kStore, kCancelDeparture, kLetGo}},
    {leaving,                   kDieUnseen,          kDead,            {kStore, kCancelDeparture, kLetGo}},
    {departed,                  kStop,               kGone,            {kStore, kLetGo}},
    {departed,                  kEnd,                kGone,            {kStore, kLetGo}},
    {departed,                  kDieUnseen,          kDead,            {kStore, kLetGo}},

    {{kReleased},               kForget,             kGone,            {kStore, kLetGo}},
    {{kDead},                   kForget,             kGone,            {kStore}},
  };
  return rows;
}
// clang-format on

}  // namespace

std::optional<Step> step(State state, Event event) {
  for (const Row& row : table()) {
    if (row.event == event && std::ranges::count(row.from, state) > 0) return Step{row.next, row.effects};
  }
  return std::nullopt;
}

}  // namespace nearwire::agent::life
