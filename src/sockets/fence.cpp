#include "sockets/fence.hpp"

#include <random>

#include "sockets/nftables.hpp"

namespace nearwire::sockets {

using namespace nftables;

Fence::Fence(std::string table) : netlink_(NETLINK_NETFILTER), table_(std::move(table)) {}

void Fence::raise(std::span<const Address> addresses, std::chrono::system_clock::time_point lapse) {
  for (const Address& address : addresses) {
    Transaction transaction(NFPROTO_INET);
    transaction.select(table_);
    transaction.table(NFT_MSG_NEWTABLE);
    transaction.chain(kOutput);
    transaction.rule(kOutput, Rule().bare_reset_from(address).before(lapse).drop());
    transaction.commit(netlink_);
  }
}

void Fence::lift() {
  Transaction transaction(NFPROTO_INET);
  transaction.select(table_);
  transaction.table(NFT_MSG_NEWTABLE);  // in case there is none
  transaction.table(NFT_MSG_DELTABLE);
  transaction.commit(netlink_);
}

DumpFence::DumpFence() : netlink_(NETLINK_NETFILTER) {
  // An earlier one may not have gone yet.
  const std::string table = "nearwire-dump-fence-" + std::to_string(std::random_device()());
  Transaction transaction(NFPROTO_INET);
  transaction.select(table);
  transaction.table(NFT_MSG_NEWTABLE, NFT_TABLE_F_OWNER);
  transaction.chain(kInput);
  transaction.rule(kInput, Rule().reset_from_outside().drop());
  transaction.commit(netlink_);
}

}  // namespace nearwire::sockets
