#include "guest/sys/orphan.hpp"

#include <utility>

#include "guest/sys/fault_signals.hpp"
#include "guest/sys/front.hpp"
#include "guest/sys/kernel.hpp"
#include "guest/sys/proc.hpp"

namespace nearwire::guest {

// A list that is in use, or is no list any more, is left alone.
void ParentsLife::begin_to_show() {
  futex_ = sys(SYS_gettid);
  process_ = sys(SYS_getpid);
  list_ = nullptr;
  robust_list_head* list = nullptr;
  size_t size = 0;
  if (sys(SYS_get_robust_list, 0, &list, &size) != 0) return;
  if (list == nullptr) {
    list = &own_list_;
    own_list_ = {{&list->list}, 0, nullptr};
    sys(SYS_set_robust_list, list, sizeof *list);
  }
  robust_list_head seen{};
  copy_from_outside(&seen, list, sizeof seen);
  restore_fault_signals(front::this_thread());  // the child is about to inherit the mask
  if (seen.list.next != &list->list || seen.list_op_pending != nullptr) return;
  list_ = list;
  list->list_op_pending = pointer<robust_list>(word(&futex_) - seen.futex_offset);
}

void ParentsLife::stop_showing() {
  if (list_ != nullptr) std::exchange(list_, nullptr)->list_op_pending = nullptr;
}

// With no list, the id must do. In a new PID namespace the child sees no parent.
bool ParentsLife::is_over() const {
  if (list_ != nullptr) return (futex_ & FUTEX_OWNER_DIED) != 0;
  return sys(SYS_getppid) != 0 && !is_alive(process_);
}

void exit_if_orphaned() {
  constexpr int kCouldNotExecute = 127;
  const Thread& thread = front::this_thread();
  if (in_vfork_child(thread) && thread.vfork_loan.parent.is_over()) sys(SYS_exit_group, kCouldNotExecute);
}

}  // namespace nearwire::guest
