#include "guest/process/address_space.hpp"

#include "guest/link/mapping.hpp"
#include "guest/process/notices.hpp"
#include "guest/socket/leaving.hpp"
#include "guest/socket/patience.hpp"
#include "guest/sys/table.hpp"

namespace nearwire::guest {
namespace {

// brk reports its failure by returning the old end.
bool lacked_room(const Call& call, long result) {
  return call.number == SYS_brk ? result < call.arg[0] : result == -ENOMEM;
}

// A socket keeps its slot, and so its channel, until the peer or the agent has ended the peer's run.
bool has_left_channels() {
  const Locked locked(process_lock);
  ended_mappings.for_each(settle_all);
  deliver_news();
  return ended_mappings.empty();
}

}  // namespace

long take_address_space(const Call& call, long (*attempt)(const Call&)) {
  if (live_mappings.empty() || front::this_thread().in_vfork) return attempt(call);
  const auto try_once = [&] {
    const long result = attempt(call);
    return result == kPass ? make(call) : result;
  };
  const long result = try_once();
  if (!lacked_room(call, result) || address_space_limit() == RLIM_INFINITY) return result;
  {
    const Locked locked(process_lock);
    end_session();
  }
  for (Patience patience(kSecond); !has_left_channels() && patience.nap();) {
  }
  return try_once();
}

}  // namespace nearwire::guest
