#pragma once

#include <mutex>

#include "agent/fleet/record.hpp"
#include "base/descriptor.hpp"

namespace nearwire::fleet {

// A socket that an agent resets reports ECONNABORTED, as after an operator's `ss --kill`. The library in the
// VM's programs reports it as ECONNRESET while this mark, an abstract socket's name, is set in the VM. It
// lasts for some minutes, since an idle program may read its error late. Any thread may call, and none waits.
class CrashMark {
 public:
  // `netns` must outlive it.
  explicit CrashMark(int netns);

  // The VM's sockets are about to be reset, or another agent may have reset some, at `time`.
  void note_loss(Time time);
  // The VM is leaving, and its next host needs the name.
  void give_up();
  // Takes the mark off when its time is up. Returns when to call again.
  Time tend();

 private:
  void clear();

  const int netns_;
  std::mutex mutex_;  // over the rest
  Time until_ = kNever;
  bool is_set_ = false;
  base::Descriptor socket_;  // ready beforehand, so that a crash needs no new descriptor
};

}  // namespace nearwire::fleet
