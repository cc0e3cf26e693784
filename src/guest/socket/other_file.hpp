// The file or pipe at the other end of a sendfile or a splice.
//
// The kernel keeps that until its call returns. The guest names it in each of several steps, so it borrows
// the number: the program's close then comes to the guest, and the call goes on with a private copy. A copy
// for every call would not do, since closing one drops the process's locks on the file.
#pragma once

#include "guest/socket/socket.hpp"

namespace nearwire::guest {

class OtherFile {
 public:
  // With no lock held. `turn` is the one in which the call makes its steps.
  OtherFile(const Socket& socket, TurnLock& turn, long descriptor);
  ~OtherFile();
  OtherFile(const OtherFile&) = delete;
  OtherFile& operator=(const OtherFile&) = delete;

  // -1 if the program has closed it, and there was no room for a copy.
  [[nodiscard]] int descriptor() const { return __atomic_load_n(&descriptor_, __ATOMIC_ACQUIRE); }

  // Before the program closes a descriptor, with no lock held. Waits for any step that has read its number.
  static void give_back_number(int descriptor);
  // Before the program locks a file. If that may keep a copy open, the descriptor's close comes to the guest.
  static void note_lock(int descriptor);

  // These need process_lock.

  // False if a step outlasts the patience.
  static bool try_to_give_back_number(int descriptor, int64_t patience);
  // Just before a close, which will drop the locks that kept copies of that file open.
  static void close_copies_of(int descriptor);
  // In the child of a fork.
  static void forget_all();

 private:
  void end_borrowing();

  [[nodiscard]] bool may_hold_new_lock() const;

  static OtherFile* newest_;
  static Atomic<uint32_t> locks_;

  TurnLock& turn_;
  int descriptor_;
  int old_number_ = -1;        // that a step may still use
  uint32_t locks_before_ = 0;  // the copy was made
  bool is_listed_ = false;
  bool is_copy_ = false;
  OtherFile* older_ = nullptr;
};

}  // namespace nearwire::guest
