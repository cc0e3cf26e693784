// What processes that are related by fork know of each other. All of it needs process_lock.
//
// They tell what they hold by marks (protocol/wire/marks.hpp). A child has none just after its birth, and
// closing any descriptor of a file takes the process's marks off that file. The process is then "unmarked".
// Its relatives count such processes in a page that they share, and conclude nothing while there is one.
#pragma once

#include "guest/link/mapping.hpp"

namespace nearwire::guest {

// Before a fork, `end_unmarked` follows in the child once it has set its marks, or in the parent if the fork
// fails.
void begin_unmarked();
void end_unmarked();

// Tells whether every relative has had its marks for as long as this object has existed.
class MarkedSpell {
 public:
  MarkedSpell();
  [[nodiscard]] bool has_lasted() const;

 private:
  uint64_t at_start_;
};

// The word in which relatives keep the ECONNRESET that each of them may make up for a socket, so that only
// one reports it. The first to ask finds the error there. Null once 250 sockets have had one. These need no
// lock.
Atomic<int>* share_reset(uint64_t cookie);
bool has_relative_reported_reset(uint64_t cookie);

// An heir is a forked child that still maps one of its parent's channels. It marks the channel's bell.
void mark_as_heir();
// For a channel that was mapped at a fork. If it has an heir, it must take no new connection, which the heir
// could read, and must keep its unread bytes.
bool has_heirs(const Mapping& mapping);
// Whether the process on the other side has an heir, which may outlive it. Needs no lock.
bool peer_has_heirs(Mapping& mapping);

// Around the closing of any bell. Channels share bells, so it may be one that this process has marked.
class KeepingHeirsMarks {
 public:
  KeepingHeirsMarks();
  ~KeepingHeirsMarks();
  KeepingHeirsMarks(const KeepingHeirsMarks&) = delete;
  KeepingHeirsMarks& operator=(const KeepingHeirsMarks&) = delete;

 private:
  bool is_heir_ = false;
};

}  // namespace nearwire::guest
