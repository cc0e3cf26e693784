// Runs a BPF program that is attached to nothing, and looks a TCP socket up in the calling thread's network
// namespace. The program is named nearwire_lookup.
#pragma once

#include <arpa/inet.h>
#include <bpf/bpf.h>
#include <bpf/libbpf.h>

#include <cerrno>
#include <cstring>

#include "base/skeleton.hpp"
#include "sockets/flow.hpp"
#include "sockets/lookup_packet.h"

namespace nearwire::sockets {

template <typename Programs, typename Packet>
class Lookup {
 public:
  // Never destroyed, since a detached thread may be using it as the process ends.
  static const Lookup& get() {
    static const Lookup& lookup = *new Lookup;
    return lookup;
  }

  [[nodiscard]] int refusal() const { return refusal_; }

  // The answer's fields are all 0 if the program cannot be run.
  [[nodiscard]] Packet ask(const Flow& flow, uint32_t interface) const {
    const auto& [local, remote] = flow;
    const size_t size = local.address.raw_size();
    const uint16_t ports[] = {htons(remote.port), htons(local.port)};
    Packet packet{};
    packet.question.is_v6 = local.address.is_v4() ? 0 : 1;
    auto* tuple = reinterpret_cast<char*>(&packet.question.tuple);
    std::memcpy(tuple, remote.address.raw(), size);
    std::memcpy(tuple + size, local.address.raw(), size);
    std::memcpy(tuple + 2 * size, ports, sizeof ports);
    return refusal_ == 0 && run(packet, interface) ? packet : Packet{};
  }

 private:
  Lookup() {
    libbpf_set_print(nullptr);  // its guesses at a refusal's cause would land among the log's lines
    programs_.reset(Programs::open_and_load());
    if (Packet trial{}; !programs_ || !run(trial, 0)) refusal_ = errno;
  }

  bool run(Packet& packet, uint32_t interface) const {
    __sk_buff context{};
    context.ifindex = interface;
    bpf_test_run_opts options{};
    options.sz = sizeof options;
    options.data_in = options.data_out = &packet;
    options.data_size_in = options.data_size_out = sizeof packet;
    options.ctx_in = &context;
    options.ctx_size_in = sizeof context;
    return bpf_prog_test_run_opts(bpf_program__fd(programs_->progs.nearwire_lookup), &options) == 0;
  }

  base::Skeleton<Programs> programs_;
  int refusal_ = 0;
};

}  // namespace nearwire::sockets
