// What the guest does as a program starts.
#include "guest/guest.hpp"
#include "guest/link/home.hpp"
#include "guest/link/notices.hpp"
#include "guest/link/spin.hpp"
#include "guest/process/detaching.hpp"
#include "guest/process/exec.hpp"
#include "guest/process/identity.hpp"
#include "guest/process/notices.hpp"
#include "guest/process/unseen.hpp"
#include "guest/process/unseen_close.hpp"
#include "guest/socket/offers.hpp"
#include "guest/sys/signals.hpp"

namespace nearwire::guest {
namespace {

bool equal(const char* left, const char* right) {
  for (; *left == *right; ++left, ++right) {
    if (*left == 0) return true;
  }
  return false;
}

}  // namespace

void start(char** environment, int table_size) {
  notice_handler = act_on_notices;
  rousing_handler = be_roused;
  unseen_change_handler = follow_unseen_changes;
  unseen_childs_exec_handler = spoil_sockets_of_unseen_child;
  look_for_restore = notice_restore;
  for (char** entry = environment; entry != nullptr && *entry != nullptr; ++entry) {
    if (equal(*entry, "NEARWIRE_EAGER=1")) eager = true;
    if (equal(*entry, "NEARWIRE_EAGER=wait")) eager = every_call_waits = true;
    if (equal(*entry, "NEARWIRE_EAGER=patient")) eager = every_call_waits = waits_are_patient = true;
    if (equal(*entry, "NEARWIRE_HOMES=0")) placement_is_allowed = false;
    if (equal(*entry, "NEARWIRE_SPIN=0")) spinning_is_allowed = false;
  }
  adopt_inherited_sockets(table_size);
}

}  // namespace nearwire::guest
