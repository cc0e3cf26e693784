#include "front/entry/reach.hpp"

#include <linux/sched.h>

#include <utility>

#include "front/common/route.hpp"
#include "front/common/text.hpp"

namespace nearwire::front {
namespace {

const char* first_preloads;  // on the first stack, so it can be written
bool is_blind;
bool is_lost;

// libc's `system` and `popen` pass that string on unseen.
void lose_library() {
  is_lost = true;
  if (first_preloads != nullptr) blank_library_in(const_cast<char*>(first_preloads));
}

}  // namespace

void start_minding_reach(char* const* environment, bool may_look) {
  first_preloads = value_in(environment, kPreload);
  is_blind = !may_look;
}

void look_for_library_once_more() {
  if (!std::exchange(is_blind, true) && library_is_out_of_reach(programs_environment())) lose_library();
}

bool can_look_for_library() {
  return !is_blind;
}

bool changes_root(const guest::Call& call) {
  const int kind = static_cast<int>(call.arg[1]);
  return call.number == SYS_chroot || call.number == SYS_pivot_root ||
         (call.number == SYS_setns && (kind == 0 || (kind & CLONE_NEWNS) != 0));
}

void before_root_changes() {
  if (is_blind) lose_library();
}

bool may_pass_library_on(std::string_view trial) {
  return trial == "yes" && !is_lost;
}

}  // namespace nearwire::front
