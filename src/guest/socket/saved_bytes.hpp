// Saved bytes: ring bytes that were unread when a socket had to do without its channel, as at exec. They come
// before the kernel's queue.
//
// The bytes never change, so each holder of the socket has a private copy. What the holders share is in the
// kernel's socket (protocol/wire/marks.hpp): how many of the bytes are unread, whose turn it is, and the
// program's own values of the held options. So they need no memory in common, and a death leaves nothing
// locked. While any byte is unread, the socket has the options kWhileUnread.
//
// Where marks are refused, the one holder keeps all that itself, and hands the bytes back before the socket
// gains another. With no agent, a fork makes this object shared memory instead.
#pragma once

#include <utility>

#include "guest/socket/held_options.hpp"
#include "protocol/channel/atomic.hpp"

namespace nearwire::guest {

class SavedBytes {
 public:
  // Room for `count` bytes, which the caller copies to `front()`. Null if there is no memory.
  static SavedBytes* create(size_t count);
  // The same with process_lock, which `unmap` then needs too. A few bytes share a page with other sockets',
  // since a fork may save thousands. They cannot be shared by memory.
  static SavedBytes* create_packed(size_t count);
  // Reads another holder's copy, for a process that has the right to trace it. Null if that fails.
  static SavedBytes* copy_from_holder(int descriptor);
  void unmap();
  // With process_lock. Until `drop_reserve`, creating so many objects with so many bytes in all cannot fail.
  // False if there is no memory.
  static bool reserve(size_t objects, size_t bytes);
  static void drop_reserve();

  // Keeps the other processes away from the saved bytes. It waits for one that reads them, or hands them
  // back. The caller holds the socket's receiving turn, which does the same for threads.
  class Turn {
   public:
    // Does nothing with null.
    Turn(SavedBytes* saved, int descriptor);
    // For a read, which must not depend on a holder that is stopped. It waits only a little, and may fail.
    static Turn briefly(SavedBytes& saved, int descriptor) { return {saved, descriptor}; }
    ~Turn();
    Turn(const Turn&) = delete;
    Turn& operator=(const Turn&) = delete;

    explicit operator bool() const { return !has_failed_; }

   private:
    Turn(SavedBytes& saved, int descriptor);
    bool try_to_take(SavedBytes& saved, int descriptor);
    void catch_up(SavedBytes& saved) const;

    int descriptor_ = -1;              // unless it has taken the mark
    SavedBytes* in_memory_ = nullptr;  // if it has taken the turn there
    bool has_failed_ = false;
  };

  // Needs no turn, and never waits. For readiness.
  [[nodiscard]] size_t unread_now(int descriptor) const;

  // The same for a holder that has no copy yet. Empty if no holder has published them.
  static std::optional<size_t> published_unread(int descriptor);
  // Tells a process that takes the socket where this copy is.
  void show_to_takers(int descriptor) const;

  // False where marks are refused.
  [[nodiscard]] bool can_be_shared() const { return !is_private_; }

  // For such bytes, with the receiving turn. A child that is forked from then on has this very object. False
  // if there is no memory.
  bool share_by_memory();
  [[nodiscard]] bool is_shared_by_memory() const { return is_shared_by_memory_; }

  // With the receiving turn. True only once, so that no run of splices waits for a stopped agent again and
  // again.
  bool may_try_hand_back() { return !std::exchange(has_tried_hand_back_, true); }

  // Once the bytes are in, and before any other thread can see them. The first holder to save them tells the
  // socket their number and `programs`.
  void publish(int descriptor, const HeldOptions& programs);
  // For room that turns out too large, before the bytes are in.
  void keep_last(size_t count) { unread_ = count; }

  // The rest need the turn.

  [[nodiscard]] unsigned char* front() {
    return reinterpret_cast<unsigned char*>(this + 1) + size_ - unread_;
  }
  [[nodiscard]] size_t unread() const { return unread_; }
  // Puts the program's options back with the last byte.
  void consume(size_t count, int descriptor);
  // A pipe keeps its bytes if this holder dies before `consume`. The next to take the turn then resets the
  // connection. The second is for a splice that has moved none.
  void begin_splice(int descriptor);
  void call_off_splice(int descriptor);

  // These two only while a byte is unread.
  void hold_options(int descriptor, const HeldOptions& programs);
  [[nodiscard]] HeldOptions programs_options(int descriptor) const;

 private:
  void give_up(int descriptor);

  size_t size_;
  size_t unread_;                           // the last so many, as of this process's latest turn
  HeldOptions programs_;                    // as this process last knew them
  channel::Atomic<uint32_t> turns_holder_;  // a process id or 0, if they are shared by memory
  bool is_packed_;
  bool is_private_;
  bool is_shared_by_memory_;
  bool is_splicing_;
  bool has_tried_hand_back_;
  bool was_kept_waiting_;  // in vain, at this process's latest try for the turn
};

}  // namespace nearwire::guest
