/* Lets the Go stream program use the C++ one's scripts and record. No function here touches a socket. */
#pragma once

#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

struct chaos_endpoint {
  uint32_t address;
  uint32_t port;
};

struct chaos_program {
  struct chaos_endpoint listener;
  unsigned calls;
  unsigned default_sockets;
  long largest_call;
  int64_t redial_delay;
};

enum chaos_step { CHAOS_REST, CHAOS_SHUT_DOWN, CHAOS_WRITE, CHAOS_READ, CHAOS_CLOSE };

struct chaos_program chaos_start(int argc, char** argv);

/* Each returns a conversation, which chaos_close frees. */
void* chaos_call(uint32_t local_port, struct chaos_endpoint* remote);
void* chaos_answer(struct chaos_endpoint remote);
void chaos_connected(void* conversation, int error);

/* Begins the call that is due. `amount` receives the bytes of `buffer` to pass to it, or the rest's length.
 */
enum chaos_step chaos_next(void* conversation, int winding_up, void* buffer, long* amount);
void chaos_wrote(void* conversation, long result);
void chaos_read(void* conversation, long result, void* buffer);
void chaos_close(void* conversation, uint64_t kernel_received);

#ifdef __cplusplus
}
#endif
