// The offsets that entry.S and the C++ share. state.hpp checks them.
#pragma once

// NOLINTBEGIN(modernize-macro-to-enum,cppcoreguidelines-macro-usage)
#define STATE_SELF 0
#define STATE_IN_PLACE 8
#define STATE_IN_USE 16
#define STATE_FRAME 24

#define FRAME_RAX 0
#define FRAME_RDI 8
#define FRAME_RSI 16
#define FRAME_RDX 24
#define FRAME_R10 32
#define FRAME_R8 40
#define FRAME_R9 48
#define FRAME_RBX 56
#define FRAME_RBP 64
#define FRAME_R12 72
#define FRAME_R13 80
#define FRAME_R14 88
#define FRAME_R15 96
#define FRAME_RSP 104
#define FRAME_RESUME 112
#define FRAME_WAS_IN_PLACE 120
#define FRAME_XMM 128
#define FRAME_SIZE 384

#define STUB_ENTER_TO_CALL 13
#define RED_ZONE 128
#define SYSTEM_CALLS 512
// NOLINTEND(modernize-macro-to-enum,cppcoreguidelines-macro-usage)
