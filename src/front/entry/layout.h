// The offsets and values that entry.inc and the C++ share. frame.hpp checks them.
#pragma once

// NOLINTBEGIN(modernize-macro-to-enum,cppcoreguidelines-macro-usage)
#define THREAD_NOTE 0
#define THREAD_USE 4
#define THREAD_IS_IN_ENTRY 5
#define THREAD_OWES_WAKES 8  // and in the next byte, whether a vfork child is using the record
#define THREAD_IN_VFORK 9
#define THREAD_IS_TAKEN 10
#define THREAD_HELD 16
#define THREAD_SELF 24
#define THREAD_SHORT_PATH_STACK 32
#define THREAD_TCP_BYTES_AT 40
#define THREAD_DIRECT_WAIT_BEGAN 48
#define THREAD_SPARE_STACK 64
#define THREAD_ALTERNATE_STACK 72
#define THREAD_ALTERNATE_SIZE 80
#define THREAD_DIRECT_WAIT_ARRAY 88
#define THREAD_DIRECT_WAIT_ROOM 96
#define HELD_BY_EVICTION 0x100000100

#define NOTE_NONE (-1)
#define NOTE_NO_DESCRIPTOR (-2)
#define USE_READS 1
#define USE_WRITES 2
#define USE_WAITS 4

#define TABLE_WORDS 0
#define TABLE_SIZE 8
#define LONG_WRITE 0x40000
#define PATH_DIRECT 1
#define PATH_BITS 7
#define WORD_UNCOUNTED 8
#define MAILBOX_NOTICES 4

#define FRAME_RAX 0
#define FRAME_RDI 8
#define FRAME_RSI 16
#define FRAME_RDX 24
#define FRAME_R10 32
#define FRAME_R8 40
#define FRAME_R9 48
#define FRAME_SPARE 56
#define FRAME_RBP 64
#define FRAME_CALL_SITE 72
#define FRAME_SIZE 208  // with the program's red zone
#define RED_ZONE 128
#define BELOW_FRAME 64
#define SHORT_PATH_STACK 2048

#define OUTCOME_RESTART (-512)
#define OUTCOME_PASS (-513)
#define OUTCOME_ELSEWHERE (-514)
#define OUTCOME_SLOW_PATH (-515)
#define OUTCOME_LOWEST OUTCOME_SLOW_PATH

#define SYSTEM_CALLS 512
#define NEWBORN_MARK 0x6e65617277697265
// NOLINTEND(modernize-macro-to-enum,cppcoreguidelines-macro-usage)
