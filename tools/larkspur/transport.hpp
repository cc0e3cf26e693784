// The byte streams under a service. Larkspur itself has one kind, TCP sockets with epoll; the interface lets
// a benchmark run the same service over something else.
#pragma once

#include <sys/uio.h>

#include <cstddef>
#include <cstdint>
#include <span>

namespace nearwire::larkspur {

// A small number, reused after a close.
using Stream = size_t;

// Called only from Transport::wait.
class Events {
 public:
  virtual ~Events() = default;
  virtual void on_accepted(Stream stream) = 0;
  virtual void on_connected(Stream stream) = 0;
  virtual void on_bytes(Stream stream, std::span<const char> bytes) = 0;
  virtual void on_writable(Stream stream) = 0;
  // The stream is already closed. `error` is 0 for an end of file.
  virtual void on_closed(Stream stream, int error) = 0;
};

class Transport {
 public:
  virtual ~Transport() = default;

  // Ends in on_connected or on_closed.
  virtual Stream connect(size_t vm) = 0;
  // Returns how much it took. If not everything, on_writable or on_closed follows.
  virtual size_t send(Stream stream, std::span<const iovec> pieces, size_t size) = 0;
  // Gives up on a stream. on_closed follows.
  virtual void abort(Stream stream) = 0;

  // Makes `wait` also return, with true, when this descriptor is readable.
  virtual void watch(int descriptor) = 0;
  // Makes `wait` also return, with false, after each write to this eventfd.
  virtual void wake_on(int bell) = 0;
  // Delivers one batch of events, waiting for it until `deadline` at most.
  virtual bool wait(int64_t deadline, Events& events) = 0;
};

}  // namespace nearwire::larkspur
