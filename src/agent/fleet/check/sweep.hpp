// Decides what becomes of one VM's connections, and when to look at them next. It is pure: the caller lists
// the sockets and carries out the orders, in a real network namespace or in a simulated one.
//
// A sweep is one look at the connections to some peers. Each connection gets a verdict from its peer's
// Ruling and from when it last heard that peer. Three kinds of packet settle what is in doubt:
//
//   question  A keepalive on the connection. A living peer answers one in 500 ms, and any other owner of the
//             address answers with a reset or not at all.
//   plea      A question that is answered every time, for a socket that silence is about to condemn.
//   ping      An ICMP echo to the peer's address. A kernel answers each, which matters under loss.
//
// A challenge is a question whose silence has no consequence: only the reset that it draws ends a socket.
// A query goes to the peer's agent, for a socket that has not answered those: see queries.hpp.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "agent/fleet/check/queries.hpp"

namespace nearwire::fleet {

// One TCP socket, as a listing found it.
struct ListedSocket {
  sockets::Flow flow;
  uint64_t cookie = 0;
  uint32_t interface = 0;  // the one that it is bound to, or 0
  Address peer;            // behind any service address
  // When it last heard from its peer, at the earliest. Nothing if it is still connecting, if CRIU
  // has restarted its clocks, or if the kernel could not be asked.
  std::optional<Time> heard;
  bool connecting = false;
  Time dialled = kNever;   // if it is connecting, when it began at the latest
  bool finished = false;   // it has its peer's FIN, and no byte to send
  bool held = true;        // by a program or a listener. A closed socket only delivers what is left
  uint32_t multipath = 0;  // the inode of the MPTCP socket that it is a subflow of
  uint32_t mark = 0;
  uint32_t uid = 0;
  uint8_t service = 0;
  uint32_t inode = 0;           // 0 if it has none, or the kernel could not be asked
  sockets::Flow beyond{};       // as its peer has it, as far as this host can see
  bool is_unconfirmed = false;  // see SocketQuery
  bool has_bytes_to_send = true;
  Time spoke = kNever;       // when it last sent bytes, or else when it was made
  Time heard_by = kForever;  // in place of `heard` for one that CRIU has restored, and at the latest
  uint32_t queued = 0;       // what it has to send or have acknowledged, with its FIN
  bool is_subflow = false;   // even if it is closed
};

// Takes out of `doomed` the sockets in `netns` that are not the crashed VM's.
using Sparing = std::function<void(int netns, std::vector<const ListedSocket*>& doomed)>;

struct SocketListing {
  Time began{};
  Time lag{};  // how long it took. A socket may have heard from its peer this much later than it says
  std::vector<ListedSocket> sockets;
  std::map<Address, Time> ping_answers;  // each peer that has answered a ping, and the earliest time of that
  std::map<Address, Time> ping_questions{};  // when the last of those pings left
  std::function<bool()> is_unplugged{};      // the last questions found no link with a carrier
};

enum class SocketVerdict { kKeep, kChallenge, kReset };

// What a sweep wants done, in this order. The pointers are into its SocketListing.
struct SweepOrders {
  std::vector<const ListedSocket*> resets;
  std::vector<const ListedSocket*> questions;
  std::vector<Address> pings;              // one for each mention
  std::vector<const ListedSocket*> pleas;  // the same
  std::vector<const ListedSocket*> challenges;
  std::vector<const ListedSocket*> queries;
  std::vector<const ListedSocket*> queries_of_dead;
  std::vector<SocketQuery> for_node;  // about whole peers
};

class SweepPlanner {
 public:
  // Reports when the VM last heard a peer, which may be kNever, and returns the ruling on that peer.
  using Consult = std::function<Ruling(const Address& peer, Time heard)>;

  // The connections that a sweep covers.
  struct SweepScope {
    bool everything = false;
    std::set<Address> peers;
  };

  void suspect(const Address& peer, Time now);
  void suspect_all(Time now) { full_sweep_ = std::min(full_sweep_, now); }
  // A reset that was sent to the VM before `at` may have been lost, as in a migration's blackout.
  void query_all(Time at) { querying_ = std::min(querying_, at); }
  void note_reply(const SocketQuery& reply, Time now);

  // kForever if there is nothing to look at.
  [[nodiscard]] Time next_sweep() const;
  [[nodiscard]] SweepScope due(Time now) const;
  // `listing` has the sockets of `scope`, and perhaps others.
  SweepOrders sweep(const SweepScope& scope, const SocketListing& listing, const Consult& consult, Time now);

 private:
  using Sockets = std::span<const ListedSocket* const>;

  struct Questioning {
    Time began;
    int questions = 0;
    Time enough = kForever;  // when it had been asked often enough
  };

  // A peer whose connections have to be looked at again.
  struct OpenCase {
    Time due = kNever;
    Time planned = kForever;            // by the last sweep
    bool looked = false;                // since it was last suspected
    Time second_look = kNever;          // a socket is not listed in the moment in which CRIU rebuilds it
    std::optional<Time> asked_since{};  // without an answer
    Time last_asked = kNever;
    // By cookie, the sockets that do not say when they last heard it. Each may be a new one to a next owner,
    // so it is reset only after a question that was asked while it existed. These are the times of the first.
    std::map<uint64_t, Time> first_asked{};
    Time heard = kNever;                     // last, on any socket that there has been or by a ping
    Time doubted_since = kForever;           // the first question of this case
    std::optional<Time> unanswered_since{};  // the first question since anything came from the address
    Time last_question = kNever;
    std::map<uint64_t, Questioning> asked{};  // by cookie, those that must answer for themselves
    Time death = kNever;                      // the last that left the address vacant
    Time noted = kNever;                      // when a sweep first knew of that
    std::set<uint64_t> elders{};              // the cookies of the sockets that there were then
    std::set<uint64_t> strangers{};  // of those that have since shown that they are not the dead VM's
    bool was_vacant = false;         // nothing answered for a while afterwards
    Time unplugged = kNever;         // when the VM may last have had no link
    Time unheard = kNever;           // when the address was last found with no sign of life
    Time query_before = kNever;      // a socket last heard before this may have missed its reset
    int looks_to_trust_link = 0;
    std::optional<std::pair<uint64_t, Time>>
        sponsor{};  // the cookie of the socket that backs the pings, and its first question
    bool times_pings = false;
    Queries queries{};
    int challenges = 0;
    Time next_challenge = kNever;

    void discount(Time lost);
  };

  // A verdict resets all of a VM's connections to a peer, or none. So after a partition the one that has been
  // silent longest is asked, and the others are challenged only if it gets no answer.
  struct PartitionSample {
    Time partition = kNever;
    uint64_t cookie = 0;
    Time asked = kNever;
    bool answered = false;
  };

  // The work on one peer in one sweep.
  struct Hearing {
    const SocketListing& listing;
    Sockets sockets;
    Time heard;  // the latest of them, or of the pings
    Ruling ruling;
    OpenCase& open;
    Time now;
    bool lost = false;        // it is presumed lost, and has not answered
    bool vacant = false;      // since a death, nothing at the address has answered
    Time succeeded = kNever;  // when a dead VM's address got its next owner
    // Some host has heard what may be a next owner that has not been announced.
    bool is_taken = ruling.vacant_since != kNever && ruling.rests_on_asking;

    // When it last heard its peer, or the peer's agent vouched for it.
    [[nodiscard]] std::optional<Time> last_sign(const ListedSocket& socket) const;
    [[nodiscard]] bool is_disowned(const ListedSocket& socket) const;
    [[nodiscard]] bool predates_death(const ListedSocket& socket) const;
    [[nodiscard]] bool predates_change(const ListedSocket& socket) const;
    [[nodiscard]] bool awaits_answer(const ListedSocket& socket) const;
    void look_for_link();
    void look_again(Time at) { open.due = std::min(open.due, at); }
  };

  // Returns whether a sample of the sockets is to be asked.
  bool hear(const Address& peer, std::vector<const ListedSocket*>& sockets, Hearing& hearing,
            SweepOrders& orders);
  static void ping_for_host(const Address& peer, Hearing& hearing, SweepOrders& orders);
  static void note_elders(Hearing& hearing);
  static void ask_dead_vms_host(const Address& peer, Hearing& hearing, SweepOrders& orders);
  static void spare_unclaimed(std::vector<const ListedSocket*>& sockets, Hearing& hearing,
                              SweepOrders& orders);
  static void spare_finished(std::vector<const ListedSocket*>& sockets, Hearing& hearing);
  static void spare_strangers(std::vector<const ListedSocket*>& sockets, Hearing& hearing);
  // Returns whether it has.
  static bool query(const ListedSocket& socket, bool is_challenged, Hearing& hearing, SweepOrders& orders);
  static bool needs_asking(Hearing& hearing);
  static bool ask_after_death(Hearing& hearing, SweepOrders& orders);
  void sample(const Address& peer, Hearing& hearing, SweepOrders& orders);
  static SocketVerdict verdict_on(const ListedSocket& socket, const Hearing& hearing);
  static void give_verdicts(Hearing& hearing, SweepOrders& orders);
  static void ask(const std::vector<Sockets>& peers, SweepOrders& orders);

  std::map<Address, OpenCase> cases_;
  std::map<Address, PartitionSample> samples_;
  // The peers that had no known agent at the last query, which is made up for when the fleet tells of them.
  std::map<Address, Time> unqueried_;
  Time full_sweep_ = kForever;  // when one is due
  Time querying_ = kForever;    // the same, for one that queries every silent socket
};

}  // namespace nearwire::fleet
