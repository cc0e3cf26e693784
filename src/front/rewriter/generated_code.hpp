// Code that a program makes at run time is never redirected, so a `syscall` in it keeps the process on TCP.
//
// Memory is searched as it becomes executable. Memory that can be written while it is executable could gain a
// `syscall` at any time, so it is allowed only to generators that are known to emit none: to a large runtime
// wherever that is loaded, and to PCRE and libffi when they ask for it themselves.
#pragma once

#include "front/rewriter/redirect.hpp"
#include "guest/sys/call.hpp"

namespace nearwire::front {

// kIsRuntime, kIsGenerator or 0, by the symbols that the file exports.
uint32_t generator_traits_of(const FileImage& file);
// For each file's code, as it is loaded.
void note_generator(uint32_t traits, Code code);

// False once generated code can change nothing: a runtime is loaded, or the process has gone to TCP for it.
bool minds_generated_code();

// For a call that changes mappings. `stack` is the program's stack pointer.
void before_writable_code(const guest::Call& call, const void* stack);
// For executable memory that another mapping may write, or that cannot be searched.
void meet_unsearchable_code();
// For memory that has just become executable, and is readable.
void meet_generated_code(Code code);

// What a process had generated before its calls were redirected. It is gathered while there are no stubs to
// be mistaken for it, and judged once the generators are known.
class EarlierCode {
 public:
  void add(Code code, int protection, bool is_shared);
  [[nodiscard]] Coverage coverage() const;

 private:
  Coverage found_ = Coverage::kAll;
  bool is_writable_ = false;
};

}  // namespace nearwire::front
