#include "guest/process/taking.hpp"

#include <linux/kcmp.h>

#include "guest/link/session.hpp"
#include "guest/process/files.hpp"
#include "guest/sys/signals.hpp"

namespace nearwire::guest {
namespace {

constexpr int64_t kHoldersTime = kSecond;

// So it is for as long as a sealed ring or a residue has unread bytes.
bool resets_on_close(int descriptor) {
  linger now{};
  return get_option(descriptor, SOL_SOCKET, SO_LINGER, now) && now.l_onoff != 0 && now.l_linger == 0;
}

// True if the agent has sealed a holder's channels, and asked it for the unread bytes.
bool tell_agent(int descriptor, int original) {
  const long agent = connect_to_agent(0);
  if (agent < 0) return false;
  const wire::Taken message{.descriptor = original};
  wire::HandedBack reply{.error = EIO};
  if (send_with_descriptors(agent, &message, sizeof message, descriptor)) {
    while (sys(SYS_recvfrom, agent, &reply, sizeof reply, 0, nullptr, nullptr) == -EINTR) {
    }
  }
  sys(SYS_close, agent);
  return reply.error == 0;
}

// False if its holder still has unread bytes.
bool await_unread_bytes(int descriptor, int original) {
  const bool may_be_programs_choice = resets_on_close(descriptor);
  if (!tell_agent(descriptor, original)) return true;
  for (int64_t waited = 0; resets_on_close(descriptor); waited += kMillisecond) {
    if (waited >= kHoldersTime) return may_be_programs_choice;
    nap(kMillisecond);
  }
  return true;
}

}  // namespace

long take_descriptor(const Call& call) {
  const long result = make(call);
  if (result < 0) return result;
  const auto descriptor = static_cast<int>(result);
  const auto original = static_cast<int>(call.arg[1]);
  const Inside inside;
  const long self = sys(SYS_getpid);
  if (file_at(original) != nullptr && sys(SYS_kcmp, self, self, KCMP_FILE, original, descriptor) == 0) {
    prepare_to_pass(original);
  } else if (is_tcp(descriptor) && !await_unread_bytes(descriptor, original)) {
    sys(SYS_close, descriptor);
    return -EBUSY;
  }
  adopt(descriptor);
  return descriptor;
}

void accept_taking(const wire::Taken& message) {
  if (Socket* socket = socket_at(message.descriptor)) share_socket(*socket, message.descriptor);
}

}  // namespace nearwire::guest
