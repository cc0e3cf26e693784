#pragma once

#include <memory>
#include <set>

#include "agent/common/errands.hpp"
#include "agent/local/idle_guests.hpp"
#include "agent/local/network.hpp"
#include "agent/messages/messages.hpp"

namespace nearwire::agent {

class Door;
class Session;

// What the local part holds for one VM.
struct Site {
  Site(Rota& rota, to_local::AddVm vm);

  // Closes descriptors that the VM has had a hand in. They count against it until that is done.
  void discard(std::vector<base::Descriptor> foreign);
  void discard(base::Descriptor foreign);

  VmId id;
  std::string name;
  std::shared_ptr<const Netns> netns;
  std::shared_ptr<Network> network;
  std::shared_ptr<Share> descriptors;
  std::shared_ptr<Share> offers;
  std::shared_ptr<Turns> turns;
  Errands errands;   // calls that take its sockets' locks, or look into its processes
  Errands closings;  // apart, since a departure waits for the others, and a socket can linger for hours
  Errands namings;   // see Local::ask_to_meet

  std::shared_ptr<Door> door;
  std::set<std::shared_ptr<Session>> sessions;
  IdleGuests idle_guests;
  bool needs_survey = false;  // for `idle_guests` to be whole
};

}  // namespace nearwire::agent
