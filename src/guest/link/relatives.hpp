// What processes that are related by fork know of each other. All of it needs process_lock.
//
// They tell what they hold by marks (protocol/wire/marks.hpp). A child has none just after its birth, and
// closing any descriptor of a file takes the process's marks off that file. The process is then "unmarked".
// Its relatives count such processes in a page that they share, and conclude nothing while there is one.
#pragma once

#include "guest/sys/lock.hpp"

namespace nearwire::guest {

// Before a fork by a process none of whose sockets has relatives. It and its later children get a page of
// their own, so that an earlier relative which was killed while unmarked holds up none of them.
void found_family();

void begin_unmarked();
void end_unmarked();

// The same for a child. The first is for before the fork. The parent then calls the second with the fork's
// result, and the child the third once it has set its marks. If it is killed first, its parent makes up for
// it.
void expect_newborn();
void note_newborn(long process);
void newborn_is_marked();

// Tells whether every relative has had its marks for as long as this object has existed.
class MarkedSpell {
 public:
  MarkedSpell();
  [[nodiscard]] bool has_lasted() const;

 private:
  uint64_t at_start_;
};

}  // namespace nearwire::guest
