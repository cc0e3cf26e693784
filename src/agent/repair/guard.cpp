#include "agent/repair/guard.hpp"

#include <unistd.h>

#include "sockets/nftables.hpp"

namespace nearwire::sockets {
namespace {

using namespace nftables;

void drop_flows(Transaction& transaction, std::span<const Flow> flows, std::optional<Guard::Time> lapse) {
  transaction.chain(kOutput);
  transaction.chain(kInput);
  transaction.rule(kOutput, Rule().marked(NFT_CMP_EQ, Guard::kSilenced).drop());
  transaction.rule(kOutput, Rule().marked(NFT_CMP_EQ).before(lapse).untrack());
  for (const Flow& flow : flows) {
    transaction.rule(kOutput, Rule().along(flow).marked(NFT_CMP_NEQ).before(lapse).drop());
    transaction.rule(kInput, Rule().along(flow.reversed()).marked(NFT_CMP_NEQ).before(lapse).drop());
  }
}

}  // namespace

void Guard::load_modules() {
  if (access("/proc/modules", F_OK) != 0) return;  // everything is built in
  const std::string table = "nearwire-rehearsal";
  Netlink netlink(NETLINK_NETFILTER);
  Transaction rehearsal(NFPROTO_IPV4, true);
  rehearsal.select(table);
  rehearsal.table(NFT_MSG_NEWTABLE);
  drop_flows(rehearsal, std::array{Flow()}, Time());
  rehearsal.commit(netlink);
}

Netlink Guard::socket_from(Spares* spares) {
  if (spares == nullptr) return Netlink(NETLINK_NETFILTER);
  const std::lock_guard lock(spares->mutex_);
  if (spares->sockets_.empty()) return Netlink(NETLINK_NETFILTER);
  Netlink spare = std::move(spares->sockets_.back());
  spares->sockets_.pop_back();
  return spare;
}

Guard::Guard(int family, uint32_t id, Spares* spares)
    : spares_(spares),
      netlink_(socket_from(spares)),
      family_(family == AF_INET ? NFPROTO_IPV4 : NFPROTO_IPV6),
      owned_("nearwire-guard-" + std::to_string(gettid())),
      lasting_("nearwire-lasting-guard-" + std::to_string(id)) {}

Guard::~Guard() {
  if (spares_ == nullptr || is_raised_ || !was_lifted_) return;
  const std::lock_guard lock(spares_->mutex_);
  spares_->sockets_.push_back(std::move(netlink_));
}

void Guard::raise(std::span<const Flow> flows, Time lapse, bool must_have_stood) {
  Transaction transaction(family_);
  transaction.select(owned_);
  transaction.table(NFT_MSG_NEWTABLE, NFT_TABLE_F_OWNER);
  drop_flows(transaction, flows, std::nullopt);
  transaction.select(lasting_);
  if (!must_have_stood) transaction.table(NFT_MSG_NEWTABLE);
  drop_flows(transaction, flows, lapse);
  transaction.commit(netlink_);
  is_raised_ = true;
}

void Guard::lift() {
  Transaction transaction(family_);
  if (is_raised_) {
    transaction.select(owned_);
    transaction.table(NFT_MSG_DELTABLE);
  }
  transaction.select(lasting_);
  transaction.table(NFT_MSG_NEWTABLE);  // in case there is none
  transaction.table(NFT_MSG_DELTABLE);
  transaction.commit(netlink_);
  is_raised_ = false;
  was_lifted_ = true;
}

}  // namespace nearwire::sockets
