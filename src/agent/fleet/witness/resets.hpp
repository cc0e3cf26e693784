// Sends the resets of a crashed VM's connections from its host. They reach every partner's kernel by the
// connection's own path, so they need no agent there, and no knowledge of who the partner is.
//
//   The dead VM's socket               Its reset leaves
//   held by a program                  after kUnheard
//   closed, and all bytes have arrived once the VM has got no packet for kUnheard
//   closed, with bytes to deliver      the same, but with a carrier only for a partner that has them all
//
// Meanwhile its host pings it, and sends keepalives in its name. A VM that does get a packet has only exited,
// and its kernel delivers what is left. A reset has a number that the dead socket vouches for, so it can end
// no other connection. See journal/the-witness.md.
#pragma once

#include "agent/fleet/check/census.hpp"

namespace nearwire::fleet {

// The addresses of this host's VMs. Those get no packet, since on rings only the crash mark tells a crash
// from a program's end. Each comes with the namespace in which to abort its sockets, or with none if sweeps
// will.
using Neighbours = std::multimap<Address, std::shared_ptr<const base::Descriptor>>;

// Reads the sockets' numbers, after which they may be aborted, and leaves the rest to jobs. Only those at the
// addresses of `keys` count.
void send_resets(const std::shared_ptr<Translator>& vm, const std::vector<AddressKey>& keys,
                 const std::vector<ListedSocket>& sockets, const Neighbours& neighbours);

// A socket that is killed in a run on rings leaves no numbers. Its partner is on this host, and is known by
// its cookie. A job aborts those of `cookies` in `netns` whose peers are at the addresses of `keys`.
void abort_partners(std::shared_ptr<const base::Descriptor> netns, std::set<uint64_t> cookies,
                    const std::vector<AddressKey>& keys);

// Waits for those jobs, unless they are stuck.
void await_resets();

}  // namespace nearwire::fleet
