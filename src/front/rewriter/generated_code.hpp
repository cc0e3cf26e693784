// Code that a program makes at run time is never redirected, so a `syscall` in it keeps the process on TCP.
//
// Memory is searched as it becomes executable. Memory that can be written while it is executable could gain a
// `syscall` at any time, so it is allowed only to the generators of generators.hpp, when they ask for it
// themselves.
#pragma once

#include "front/common/maps_line.hpp"
#include "front/rewriter/redirect.hpp"
#include "front/rewriter/unwinding.hpp"
#include "guest/sys/call.hpp"

namespace nearwire::front {

// False once the process has gone to TCP for generated code.
bool minds_generated_code();
// Whether any has been found that keeps the process on TCP.
bool has_unsafe_generated_code();

// Lasts as long as a call that changes mappings. If a generator has made it, the two functions below do
// nothing meanwhile.
class JudgingMapping {
 public:
  JudgingMapping(const guest::Call& call, const Activation& wrapper);
  ~JudgingMapping();
  JudgingMapping(const JudgingMapping&) = delete;
  JudgingMapping& operator=(const JudgingMapping&) = delete;

 private:
  bool may_load_file_;
};

// For executable memory that the program may change unseen, as through a file, or that cannot be searched.
void meet_unsearchable_code();
// For memory that has just become executable, and is readable.
void meet_generated_code(Code code);

// What a process had generated before its calls were redirected. It is gathered while there are no stubs to
// be mistaken for it, and judged once the generators are known.
class EarlierCode {
 public:
  void add(const MapsLine& line);
  [[nodiscard]] Coverage coverage() const;

 private:
  Coverage found_ = Coverage::kAll;
  bool is_writable_ = false;
  bool is_unsearchable_ = false;
  bool is_large_ = false;  // some is unsearchable only for its size, as YJIT's is
};

}  // namespace nearwire::front
