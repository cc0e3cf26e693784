// The generators of code whose source shows that they emit no `syscall`, and how their memory is told from
// any other. journal/generated-code.md says what was read of each.
#pragma once

#include "front/rewriter/redirect.hpp"
#include "front/rewriter/unwinding.hpp"

namespace nearwire::front {

// The traits that the file shows by the symbols that it exports and imports.
uint32_t generator_traits_of(const FileImage& file);
// For each file's code, as it is loaded.
void note_generator(uint32_t traits, Code code);
bool has_generator();
// Whether it runs on such a generator that may have mapped its memory before the first trigger.
bool has_hidden_generator();
// Whether some file takes executable memory from libffi and has it write no closure there.
bool borrows_code_memory();

// Whether a generator made this call for itself. `wrapper` stands just after the `syscall`.
bool is_called_by_generator(Activation wrapper);

// Whether the allocators of PCRE and libffi have laid out all of this readable memory.
bool is_generators_heap(Code pages);

}  // namespace nearwire::front
