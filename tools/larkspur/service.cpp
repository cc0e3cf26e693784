#include "larkspur/service.hpp"

#include <fmt/core.h>

#include <cerrno>
#include <system_error>
#include <utility>

namespace nearwire::larkspur {
namespace {

constexpr size_t kMaxFanOut = 5;
constexpr size_t kMaxRequestsInFlight = 20'000;  // for each gateway; further ones wait their turn
constexpr size_t kMaxConnectingPerPool = 2;      // more would overflow the peers' queues at start
constexpr size_t kMostAttempts = 3;
constexpr int64_t kRetryPause = 50 * kMillisecond;

}  // namespace

Service::Pool::Pool(const Edge& edge, bool is_local)
    : vm(edge.vm),
      local(is_local),
      popularity(edge.connections),
      idle(edge.connections),
      expiry(edge.connections, kNever) {
  for (size_t place = edge.connections; place-- > 0;) unconnected.push_back(place);
}

Service::Service(Transport& transport, const Plan& plan, const Shape& shape, size_t index, bool reconnect)
    : transport_(transport),
      plan_(plan),
      codec_(shape),
      index_(index),
      reconnect_(reconnect),
      work_(shape.work_us * kMicrosecond),
      lifetime_(nanoseconds(shape.lifetime)),
      shift_(nanoseconds(shape.shift)),
      timeout_(shape.timeout_ms * kMillisecond),
      shifts_from_(now() - nanoseconds(shape.shift * Random(mix(shape.seed, index)).unit())),
      local_popularity_(plan.local.size()),
      remote_popularity_(plan.remote.size()),
      random_(mix(mix(shape.seed, plan.worker), index)),
      arrivals_(random_.next()) {
  for (const Edge& edge : plan.local) pools_.emplace_back(edge, true);
  for (const Edge& edge : plan.remote) pools_.emplace_back(edge, false);
  for (const Pool& pool : pools_) planned_connections_ += pool.idle.size();
}

void Service::set_load(const Load& load) {
  if (plan_.tier != Tier::kGateway) return;
  load_ = load.part(plan_.gateway, plan_.gateways);
  arrivals_.set_rate(load_.rate, load_.ramp);
}

int64_t Service::advance() {
  if (shift_ > 0) shifts_ = (now() - shifts_from_) / shift_;
  return std::min(
      {retire_connections(), connected() ? kNever : open_connections(), make_requests(), retry_requests()});
}

Report Service::take_report() {
  report_.connections = connections_;
  report_.in_flight = std::max(jobs_in_flight(), timed_.size());
  report_.oldest_ms = oldest_ms();
  return std::exchange(report_, {});
}

uint64_t Service::oldest_ms() const {
  const int64_t time = now();
  int64_t oldest = time;
  for (const Job& job : jobs_) {
    if (job.calls_left > 0 && plan_.tier == Tier::kGateway) oldest = std::min(oldest, job.due);
  }
  return (time - oldest) / kMillisecond;
}

std::set<size_t> Service::awaited_vms() const {
  std::set<size_t> vms;
  for (const Connection& connection : streams_) {
    if (connection.pool != nullptr && connection.job) vms.insert(connection.pool->vm);
  }
  for (const Pool& pool : pools_) {
    if (!pool.waiting.empty()) vms.insert(pool.vm);
  }
  return vms;
}

Service::Connection& Service::fresh_connection(Stream stream) {
  streams_.resize(std::max(streams_.size(), stream + 1));
  return streams_[stream] = {};
}

int64_t Service::open_connections() {
  const int64_t time = now();
  int64_t next = kNever;
  for (Pool& pool : pools_) {
    if (pool.retry_at > time) {
      next = std::min(next, pool.retry_at);
      continue;
    }
    for (; !pool.unconnected.empty() && pool.connecting < kMaxConnectingPerPool; ++pool.connecting) {
      Connection& connection = fresh_connection(transport_.connect(pool.vm));
      connection.pool = &pool;
      connection.place = pool.unconnected.back();
      pool.unconnected.pop_back();
    }
  }
  return next;
}

// One that is in use is retired at the end of its call.
int64_t Service::retire_connections() {
  if (expiries_.empty()) return kNever;
  for (const int64_t time = now(); !expiries_.empty(); expiries_.pop()) {
    const auto [when, pool, place] = expiries_.top();
    if (when > time) return when;
    if (pool->expiry[place] != when) continue;  // it was lost, and has been replaced
    pool->expiry[place] = 0;
    if (const auto stream = std::exchange(pool->idle[place], {})) retire(*stream);
  }
  return kNever;
}

void Service::retire(Stream stream) {
  streams_[stream].retired = true;
  ++report_.retired;
  transport_.abort(stream);
}

int64_t Service::make_requests() {
  if (load_.rate == 0 && jobs_in_flight() >= load_.concurrency) return kNever;
  const int64_t time = now();
  if (load_.rate == 0) {
    while (resume_at_ <= time && jobs_in_flight() < load_.concurrency) {
      start_request(time);
    }
    return resume_at_ > time ? resume_at_ : kNever;
  }
  for (; arrivals_.next() <= time; arrivals_.advance()) {
    if (jobs_in_flight() >= kMaxRequestsInFlight) return kNever;
    start_request(arrivals_.next());
  }
  return arrivals_.next();
}

void Service::start_request(int64_t due) {
  if (timeout_ > 0) return attempt(std::make_shared<Request>(Request{.due = due}));
  start_job({.caller = {}, .due = due}, random_.next(), 1);
}

// The earlier attempts go on, as they would in servers that are not told, and the first answer counts.
void Service::attempt(const std::shared_ptr<Request>& request) {
  if (request->attempts++ > 0) ++report_.retries;
  request->timeout = now() + timeout_;
  timed_.emplace_back(request->timeout, request);
  start_job({.caller = {}, .due = request->due, .request = request}, random_.next(), 1);
}

int64_t Service::retry_requests() {
  for (const auto& request : std::exchange(lost_, {})) {
    if (!request->over && request->attempts < kMostAttempts) attempt(request);
  }
  for (; !timed_.empty(); timed_.pop_front()) {
    const auto [timeout, request] = timed_.front();
    if (request->over || timeout != request->timeout) continue;
    if (timeout > now()) return lost_.empty() ? timeout : 0;
    if (request->attempts < kMostAttempts) {
      attempt(request);
    } else {
      request->over = true;
      ++report_.failed_requests;
      report_.latency.add(now() - request->due);
    }
  }
  return kNever;
}

Service::Pool& Service::choose_pool(Random& random) {
  const size_t locals = plan_.local.size();
  size_t chosen = random.unit() < plan_.local_share
                      ? (local_popularity_.draw(random) + shifts_) % locals
                      : locals + (remote_popularity_.draw(random) + shifts_) % plan_.remote.size();
  for (size_t tried = 0; timeout_ > 0 && pools_[chosen].down && tried < pools_.size(); ++tried) {
    chosen = (chosen + 1) % pools_.size();
  }
  return pools_[chosen];
}

void Service::start_job(const Job& job, uint64_t number, size_t calls) {
  if (free_jobs_.empty()) {
    free_jobs_.push_back(jobs_.size());
    jobs_.emplace_back();
  }
  const size_t index = free_jobs_.back();
  free_jobs_.pop_back();
  jobs_[index] = job;
  jobs_[index].calls_left = calls;
  if (job.caller) streams_[*job.caller].job = index;

  Random random(number);
  for (size_t i = 0; i < calls; ++i) {
    Pool& pool = choose_pool(random);
    start_call(pool, {random.next(), index}, random);
  }
}

void Service::start_call(Pool& pool, const Call& call, Random& random) {
  if (pool.down) return fail_call(call.job);
  size_t place = pool.popularity.draw(random);
  for (size_t tried = 0; pool.waiting.empty() && tried < pool.idle.size(); ++tried) {
    if (const auto stream = std::exchange(pool.idle[place], {})) return send_call(*stream, call);
    if (++place == pool.idle.size()) place = 0;
  }
  pool.waiting.push_back(call);
}

void Service::send_call(Stream stream, const Call& call) {
  Connection& connection = streams_[stream];
  connection.job = call.job;
  connection.out = {codec_.header(Kind::kRequest, call.number, connection.sequence)};
  flush(stream);
}

void Service::release(Stream stream) {
  Pool& pool = *streams_[stream].pool;
  if (pool.expiry[streams_[stream].place] == 0) {
    retire(stream);
  } else if (pool.waiting.empty()) {
    pool.idle[streams_[stream].place] = stream;
  } else {
    send_call(stream, pool.waiting.front());
    pool.waiting.pop_front();
  }
}

void Service::end_call(size_t index, bool failed) {
  Job& job = jobs_[index];
  job.failed |= failed;
  if (--job.calls_left > 0) return;
  free_jobs_.push_back(index);
  if (job.caller) {
    reply(*job.caller, job.failed ? Kind::kFailure : Kind::kReply);
  } else if (plan_.tier == Tier::kGateway) {
    end_request(job);
  }
}

void Service::end_request(const Job& job) {
  if (job.failed) {
    if (job.request) lost_.push_back(job.request);
    if (!job.request) ++report_.failed_requests;
    resume_at_ = now() + kMillisecond;  // or a closed loop would spin on failures
  } else if (!job.request || !std::exchange(job.request->over, true)) {
    ++report_.requests;
    report_.latency.add(now() - job.due);
  }
}

void Service::fail_call(size_t job) {
  ++report_.failed_calls;
  end_call(job, true);
}

void Service::reply(Stream stream, Kind kind) {
  Connection& connection = streams_[stream];
  connection.out = {codec_.header(kind, connection.in.header.call, connection.sequence++)};
  connection.in = {};
  connection.job.reset();
  flush(stream);
}

void Service::flush(Stream stream) {
  Transfer& out = streams_[stream].out;
  Codec::Pieces pieces;
  out.done += transport_.send(stream, codec_.unsent(out, pieces), out.header.size - out.done);
}

void Service::on_accepted(Stream stream) {
  fresh_connection(stream).open = true;
  ++callers_;
}

void Service::on_connected(Stream stream) {
  streams_[stream].open = true;
  Pool& pool = *streams_[stream].pool;
  --pool.connecting;
  ++pool.open;
  ++connections_;
  pool.down = false;
  if (pool.lost_one) ++report_.reconnects;
  if (lifetime_ > 0) {
    // A place's first connection is taken to be part of the way through its life.
    const size_t place = streams_[stream].place;
    const double share = (0.5 + random_.unit()) * (pool.expiry[place] == kNever ? random_.unit() : 1);
    pool.expiry[place] = now() + static_cast<int64_t>(share * static_cast<double>(lifetime_));
    expiries_.push({pool.expiry[place], &pool, place});
  }
  release(stream);
}

void Service::on_writable(Stream stream) {
  flush(stream);
}

void Service::on_bytes(Stream stream, std::span<const char> bytes) {
  Connection& connection = streams_[stream];
  const Header& got = connection.in.header;
  const bool calling = connection.pool != nullptr;
  const bool expected =
      connection.job.has_value() == calling && connection.out.done == connection.out.header.size;
  bool right = expected && codec_.receive(connection.in, connection.sequence, bytes);
  if (right && connection.in.complete()) {
    right = calling ? got.kind != Kind::kRequest && got.call == connection.out.header.call
                    : got.kind == Kind::kRequest;
  }
  if (!right) {
    fmt::print(stderr, "larkspur {}: wrong {} within the first {} bytes of message {} on its connection\n",
               index_, calling ? "reply" : "request", connection.in.done, connection.sequence);
    ++report_.wrong;
    return transport_.abort(stream);
  }
  report_.bytes += bytes.size();
  if (connection.in.complete()) calling ? on_reply(stream) : on_request(stream);
}

void Service::on_request(Stream stream) {
  compute_for(work_);
  if (plan_.tier == Tier::kStore) return reply(stream, Kind::kReply);
  const uint64_t number = streams_[stream].in.header.call;
  start_job({.caller = stream}, ~number, 1 + number % kMaxFanOut);
}

void Service::on_reply(Stream stream) {
  Connection& connection = streams_[stream];
  const size_t job = std::exchange(connection.job, {}).value();
  const bool failed = std::exchange(connection.in, {}).header.kind == Kind::kFailure;
  ++connection.sequence;
  ++report_.calls;
  if (connection.pool->local) ++report_.local_calls;
  release(stream);
  end_call(job, failed);
}

void Service::on_closed(Stream stream, int error) {
  const Connection connection = std::exchange(streams_[stream], {});
  if (connection.retired) {
    --connection.pool->open;
    --connections_;
    return connection.pool->unconnected.push_back(connection.place);
  }
  if (connection.open && (error != 0 || connection.job || connection.in.done > 0)) {
    ++report_.errors;
    if (!reconnect_) {
      fmt::print(stderr, "larkspur {}: lost a connection {}: {}\n", index_,
                 connection.pool != nullptr ? fmt::format("to {}", connection.pool->vm) : "from a caller",
                 error != 0 ? std::generic_category().message(error) : "it ended in the middle of a call");
    }
  }
  if (connection.pool == nullptr) {
    --callers_;
    if (connection.job) jobs_[*connection.job].caller.reset();
    return;
  }

  Pool& pool = *connection.pool;
  pool.retry_at = now() + kRetryPause;
  if (!connection.open || reconnect_) pool.unconnected.push_back(connection.place);
  if (connection.open) {
    --pool.open;
    --connections_;
  } else {
    --pool.connecting;
    // A VM that refuses has not started its service yet. One that is silent may be gone for good.
    if (!reconnect_ || (error == ECONNREFUSED && timeout_ == 0)) return;
  }
  pool.lost_one = true;
  pool.idle[connection.place].reset();
  if (connection.job) fail_call(*connection.job);
  pool.down = pool.open == 0;
  if (pool.down) {
    for (const Call& call : std::exchange(pool.waiting, {})) fail_call(call.job);
  }
}

}  // namespace nearwire::larkspur
