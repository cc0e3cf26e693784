// One VM's service: it answers each request after calling one to five services of the next tier at once. A
// gateway's request is one call to a front end, so a request makes 1 + 3 + 9 calls on average. A connection
// carries one call at a time, and a service checks what it receives and computes for a set time.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <queue>
#include <set>
#include <vector>

#include "larkspur/arrivals.hpp"
#include "larkspur/control.hpp"
#include "larkspur/message.hpp"
#include "larkspur/plan.hpp"
#include "larkspur/report.hpp"
#include "larkspur/transport.hpp"

namespace nearwire::larkspur {

class Service final : public Events {
 public:
  // With `reconnect`, a connection that ends is made again. Either way, one never made is retried.
  Service(Transport& transport, const Plan& plan, const Shape& shape, size_t index, bool reconnect);

  // Takes a whole host's load, which its gateways divide.
  void set_load(const Load& load);
  // Starts the requests and connections that are due, and returns when more will be.
  int64_t advance();
  Report take_report();

  bool connected() const { return connections_ == planned_connections_; }
  bool busy() const { return jobs_in_flight() > 0; }
  bool has_callers() const { return callers_ > 0; }
  size_t jobs_in_flight() const { return jobs_.size() - free_jobs_.size(); }
  uint64_t oldest_ms() const;  // of a gateway's requests
  std::set<size_t> awaited_vms() const;

  void on_accepted(Stream stream) override;
  void on_connected(Stream stream) override;
  void on_bytes(Stream stream, std::span<const char> bytes) override;
  void on_writable(Stream stream) override;
  void on_closed(Stream stream, int error) override;

 private:
  // What a gateway that has a timeout knows of a request, which may have several jobs.
  struct Request {
    int64_t due = 0;
    int64_t timeout = 0;  // of its latest attempt
    size_t attempts = 0;
    bool over = false;
  };

  // A request that waits for its calls.
  struct Job {
    std::optional<Stream> caller;  // none in a gateway, or once the caller has gone
    int64_t due = 0;               // in a gateway
    size_t calls_left = 0;
    bool failed = false;
    std::shared_ptr<Request> request{};
  };

  struct Call {
    uint64_t number;
    size_t job;
  };

  // The connections to one VM. A call takes the first idle one from a Zipf-distributed place on, so a few are
  // hot and most are rarely used.
  struct Pool {
    Pool(const Edge& edge, bool is_local);

    size_t vm;
    bool local;
    Zipf popularity;
    std::vector<std::optional<Stream>> idle;  // by place
    std::vector<int64_t> expiry;              // by place; 0 once it has passed
    std::vector<size_t> unconnected;          // places
    std::deque<Call> waiting;                 // while none is idle
    size_t open = 0;
    size_t connecting = 0;
    bool lost_one = false;
    bool down = false;  // it has lost its last connection, or cannot make a first
    int64_t retry_at = 0;
  };

  struct Connection {
    Pool* pool = nullptr;  // none if accepted
    size_t place = 0;
    bool open = false;
    bool retired = false;
    uint64_t sequence = 0;      // calls completed
    std::optional<size_t> job;  // the job that it waits for, or that waits for it
    Transfer in;
    Transfer out;
  };

  struct Expiry {
    int64_t time;
    Pool* pool;
    size_t place;

    bool operator>(const Expiry& other) const { return time > other.time; }
  };

  Connection& fresh_connection(Stream stream);
  int64_t open_connections();
  int64_t retire_connections();
  void retire(Stream stream);
  int64_t make_requests();
  void start_request(int64_t due);
  void attempt(const std::shared_ptr<Request>& request);
  int64_t retry_requests();
  Pool& choose_pool(Random& random);
  void start_job(const Job& job, uint64_t number, size_t calls);
  void start_call(Pool& pool, const Call& call, Random& random);
  void send_call(Stream stream, const Call& call);
  void release(Stream stream);
  void end_call(size_t job, bool failed);
  void end_request(const Job& job);
  void fail_call(size_t job);
  void reply(Stream stream, Kind kind);
  void flush(Stream stream);
  void on_request(Stream stream);
  void on_reply(Stream stream);

  Transport& transport_;
  const Plan plan_;
  const Codec codec_;
  const size_t index_;
  const bool reconnect_;
  const int64_t work_;  // nanoseconds for each call
  const int64_t lifetime_;
  const int64_t shift_;
  const int64_t timeout_;
  const int64_t shifts_from_;  // so that the VMs do not all shift at once
  const Zipf local_popularity_;
  const Zipf remote_popularity_;
  Random random_;

  std::vector<Pool> pools_;  // the local ones, then the remote ones
  std::vector<Connection> streams_;
  std::vector<Job> jobs_;
  std::vector<size_t> free_jobs_;
  size_t planned_connections_ = 0;
  size_t connections_ = 0;
  size_t callers_ = 0;
  size_t shifts_ = 0;
  std::priority_queue<Expiry, std::vector<Expiry>, std::greater<>> expiries_;
  std::deque<std::pair<int64_t, std::shared_ptr<Request>>> timed_;  // each attempt's timeout, in order
  std::vector<std::shared_ptr<Request>> lost_;                      // whose attempts have just failed

  Load load_;  // this gateway's part
  Arrivals arrivals_;
  int64_t resume_at_ = 0;  // a closed loop pauses after a failure
  Report report_;
};

}  // namespace nearwire::larkspur
