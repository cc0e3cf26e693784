// The moves and settings that would bring most messages onto rings. Nothing here changes anything.
#pragma once

#include "advice/rules.hpp"
#include "advice/search.hpp"
#include "advice/settings.hpp"

namespace nearwire::advice {

struct Move {
  std::string vm;
  std::string from;
  std::string to;
  // It is part of an exchange between full hosts, so its host is past a limit until a later move.
  bool overfills = false;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Move, vm, from, to, overfills)

// Two services that share hosts once the moves are made.
struct Affinity {
  std::string client;
  std::string server;
  double messages_per_second;  // that then stay on a host
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Affinity, client, server, messages_per_second)

struct Advice {
  bool prefers_same_host = false;
  double local_share_before = 0;  // of messages
  double local_share_after = 0;
  std::vector<Move> moves;  // in the order in which to make them
  std::vector<Affinity> affinities;
  std::vector<Setting> settings;
  std::vector<traffic::SilentHost> silent_hosts;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Advice, prefers_same_host, local_share_before, local_share_after, moves,
                                   affinities, settings, silent_hosts)

// If callers `prefer_same_host`, any replica serves them. Otherwise each VM goes on calling the same VMs.
// Throws an error that names a rule which no placement can meet.
Advice advise(const traffic::View& view, const Rules& rules, bool prefer_same_host, const Search& search);

}  // namespace nearwire::advice
