// One site's connection pools and request queue. Sites share nothing, so a dead one delays no other.
// A request to a site with replicas goes to the least busy one. After a connection error, a 503 or
// ATTEMPT_TIMEOUT_US of silence it goes to another, until its timeout. A single replica gets no retry.
#pragma once

#include <sys/epoll.h>

#include <cstring>
#include <deque>
#include <utility>

#include "forecast_check.hpp"
#include "stream.hpp"

// Unix time minus monotonic time. All processes of a run share it, so their times are comparable.
inline int64_t clock_offset_us = 0;

// Unix time that advances with the monotonic clock.
inline int64_t get_time_us() {
  using namespace std::chrono;
  return duration_cast<microseconds>(steady_clock::now().time_since_epoch()).count() +
         clock_offset_us;
}

class SiteClient;

struct Pool;

struct Connection {
  enum State { CLOSED, CONNECTING, IDLE, BUSY } state = CLOSED;
  SiteClient* client = nullptr;
  Pool* pool = nullptr;
  Stream stream;
  bool has_request = false;  // false while BUSY once the request has gone to another replica
  Request request;
  int64_t deadline_us = 0;
  std::string buffer;
};

// The connections to one replica.
struct Pool {
  const ReplicaPlan& replica;
  std::vector<Connection> connections;
  std::vector<Connection*> closed = {};
  std::deque<Connection*> idle = {};
  int64_t connecting_count = 0, avoided_until_us = 0;
  bool unreachable = false;  // the last connection attempt failed and none is established

  size_t count_busy() const {
    return connections.size() - closed.size() - idle.size() - connecting_count;
  }
};

class SiteClient {
 public:
  SiteClient(const Plan& plan, uint16_t site_index, int epoll, RecordWriter& writer)
      : site(plan.sites[site_index]), site_index(site_index), timeout_us(plan.timeout_s * 1e6),
        retries(site.replicas.size() > 1), epoll(epoll), writer(writer) {
    for (auto& replica : site.replicas) {
      Pool& pool = pools.emplace_back(replica, std::vector<Connection>(site.connection_count));
      for (auto& connection : pool.connections) {
        connection.client = this;
        connection.pool = &pool;
        pool.closed.push_back(&connection);
      }
    }
  }

  bool has_requests() const { return outstanding_count > 0; }

  bool is_connecting() const {
    return std::ranges::any_of(pools, [](const Pool& pool) {
      return !pool.unreachable && pool.idle.size() < pool.connections.size();
    });
  }

  void end_connect_phase() { handshake_timeout_us = timeout_us; }

  // The connections that are established now, to all replicas.
  size_t count_open_connections() const {
    size_t count = 0;
    for (const Pool& pool : pools) count += pool.idle.size() + pool.count_busy();
    return count;
  }

  // With `reconnects`, the request replaces an idle connection and its latency includes that.
  void submit_request(const Request& request, bool reconnects) {
    ++outstanding_count;
    if (Pool* pool = reconnects ? select_pool() : nullptr) {
      close_connection(*pool->idle.front(), CONNECTION_CLOSED);
      open_connection(*pool, &request);
    } else if (!retries && pools[0].unreachable && pools[0].idle.empty()) {
      finish_request(request, UNREACHABLE);
    } else {
      queue.push_back(request);
      dispatch_requests();
    }
  }

  void handle_event(Connection& connection) {
    if (connection.state == Connection::CONNECTING) continue_connect(connection);
    else if (connection.state != Connection::CLOSED) receive_response(connection);
    dispatch_requests();
  }

  // Expires requests and refills the pools. An unreachable replica gets one attempt at a time.
  void maintain_pool(int64_t now_us) {
    for (; !queue.empty() && queue.front().scheduled_us + timeout_us < now_us; queue.pop_front())
      finish_request(queue.front(), TIMEOUT);
    for (Pool& pool : pools) {
      for (auto& connection : pool.connections) {
        bool is_busy = connection.state == Connection::BUSY;
        if (connection.deadline_us < now_us && (is_busy || connection.state == Connection::CONNECTING))
          close_connection(connection, TIMEOUT);
        else if (retries && is_busy && connection.request.sent_us + ATTEMPT_TIMEOUT_US < now_us)
          fail_attempt(connection, TIMEOUT);  // closing it would add a handshake to an overload
      }
      int limit = pool.unreachable ? 1 : MAX_CONCURRENT_CONNECTS;
      for (int count = pool.connecting_count; count < limit && !pool.closed.empty(); ++count)
        open_connection(pool, nullptr);
    }
    dispatch_requests();
  }

  static constexpr int MAX_CONCURRENT_CONNECTS = 16;

 private:
  static constexpr int MAX_LOGGED_DEFECTS = 3;
  static constexpr int64_t ATTEMPT_TIMEOUT_US = 250'000, AVOIDANCE_US = 250'000;

  // Returns the least busy pool that has an idle connection. Equally busy ones take turns.
  Pool* select_pool() {
    Pool* selected = nullptr;
    int64_t now_us = retries ? get_time_us() : 0;
    ++turn;
    for (size_t offset = 0; offset < pools.size(); ++offset) {
      Pool& pool = pools[(turn + offset) % pools.size()];
      if (!pool.idle.empty() && pool.avoided_until_us <= now_us &&
          (!selected || pool.count_busy() < selected->count_busy()))
        selected = &pool;
    }
    return selected;
  }

  // Queues the connection's request again, or records it as `status`.
  void fail_attempt(Connection& connection, uint16_t status) {
    int64_t now_us = get_time_us();
    if (retries) connection.pool->avoided_until_us = now_us + AVOIDANCE_US;
    if (!std::exchange(connection.has_request, false)) return;
    if (retries && now_us < connection.request.scheduled_us + timeout_us)
      queue.push_front(connection.request);
    else finish_request(connection.request, status);
  }

  void watch_connection(Connection& connection, int operation, uint32_t events) {
    epoll_event event = {events, {&connection}};
    if (epoll_ctl(epoll, operation, connection.stream.descriptor, &event))
      exit_with_errno("epoll_ctl");
  }

  void open_connection(Pool& pool, const Request* request) {
    Connection& connection = *pool.closed.back();
    pool.closed.pop_back();
    connection.state = Connection::CONNECTING;
    connection.deadline_us =
        get_time_us() + (pool.replica.uses_tls ? handshake_timeout_us : timeout_us);
    connection.has_request = request;
    if (request) connection.request = *request;
    ++pool.connecting_count;
    if (connection.stream.start_connect(pool.replica))
      watch_connection(connection, EPOLL_CTL_ADD, EPOLLOUT);
    else close_connection(connection, UNREACHABLE);
  }

  void continue_connect(Connection& connection) {
    Progress progress = connection.stream.continue_handshake();
    if (progress == Progress::FAILED) return close_connection(connection, UNREACHABLE);
    watch_connection(connection, EPOLL_CTL_MOD, EPOLLIN);
    if (progress == Progress::PENDING) return;
    --connection.pool->connecting_count;
    connection.pool->unreachable = false;
    if (connection.has_request) send_request(connection);
    else release_connection(connection);
  }

  void release_connection(Connection& connection) {
    connection.state = Connection::IDLE;
    connection.buffer.clear();
    connection.pool->idle.push_back(&connection);
  }

  // The attempt on the connection, if it has one, ends in `failure`.
  void close_connection(Connection& connection, Failure failure) {
    Pool& pool = *connection.pool;
    if (connection.has_request) fail_attempt(connection, failure);
    if (connection.state == Connection::IDLE) std::erase(pool.idle, &connection);
    pool.closed.push_back(&connection);
    if (connection.state == Connection::CONNECTING) {
      --pool.connecting_count;
      pool.unreachable = pool.closed.size() + pool.connecting_count == pool.connections.size();
    }
    connection.stream.close_socket();
    connection.state = Connection::CLOSED;
    connection.has_request = false;
    connection.buffer.clear();
  }

  // The least recently used connection goes first, so that all of them carry traffic.
  void dispatch_requests() {
    while (Pool* pool = queue.empty() ? nullptr : select_pool()) {
      Connection& connection = *pool->idle.front();
      connection.request = queue.front();
      pool->idle.pop_front();
      queue.pop_front();
      send_request(connection);
    }
  }

  void send_request(Connection& connection) {
    Request& request = connection.request;
    static std::string text;
    text = "GET /v1/forecast";
    for (size_t i = 0; i < request.detector_count; ++i)
      text.append(i ? "," : "?detectors=")
          .append(site.url_encoded_detectors[request.detector_indexes[i]]);
    text.append(" HTTP/1.1\r\nHost: ").append(connection.pool->replica.address);
    text.append("\r\nAuthorization: Bearer ").append(site.token).append("\r\n\r\n");
    request.sent_us = get_time_us();
    request.minimum_step = highest_step;
    connection.state = Connection::BUSY;
    connection.has_request = true;
    connection.deadline_us = request.sent_us + timeout_us;
    if (!connection.stream.send_data(text)) close_connection(connection, CONNECTION_CLOSED);
  }

  void receive_response(Connection& connection) {
    bool is_open = connection.stream.receive_data(connection.buffer);
    Response response;
    Progress progress = parse_response(connection.buffer, response);
    if (progress == Progress::PENDING) {
      if (!is_open) close_connection(connection, CONNECTION_CLOSED);
    } else if (progress == Progress::FAILED || connection.state != Connection::BUSY) {
      if (std::exchange(connection.has_request, false))
        finish_request(connection.request, INVALID_HTTP);
      close_connection(connection, INVALID_HTTP);
    } else {
      if (response.status == 503) fail_attempt(connection, response.status);
      else if (connection.has_request)
        finish_request(connection.request, response.status, response.body);
      connection.has_request = false;
      if (is_open && !response.closes_connection) release_connection(connection);
      else close_connection(connection, CONNECTION_CLOSED);
    }
  }

  void finish_request(const Request& request, uint16_t status, std::string_view body = "") {
    RequestRecord record = {};
    record.scheduled_us = request.scheduled_us;
    record.latency_us = get_time_us() - request.scheduled_us;
    record.send_delay_us = request.sent_us ? request.sent_us - request.scheduled_us : 0;
    record.site_index = site_index;
    record.status = retries && record.latency_us > timeout_us ? uint16_t{TIMEOUT} : status;
    record.detector_count = request.detector_count;
    std::memset(record.neighbor_lags, NEIGHBOR_UNUSED, sizeof record.neighbor_lags);
    if (status == 200) ForecastCheck(site, request, record).check_body(body);
    if (status == INVALID_HTTP) record.defects = MALFORMED;
    if (record.defects && defect_count++ < MAX_LOGGED_DEFECTS)
      std::fprintf(stderr, "site %s, defects %d: %.*s\n", site.site_id.c_str(), record.defects,
                   std::min<int>(body.size(), 600), body.data());
    highest_step = std::max(highest_step, record.step);
    --outstanding_count;
    writer.append_record(record);
  }

  const SitePlan& site;
  const uint16_t site_index;
  const int64_t timeout_us;
  // All pools fill at once at first. Abandoning their slow handshakes would only add more of them.
  int64_t handshake_timeout_us = std::max<int64_t>(timeout_us, 10'000'000);
  const bool retries;
  const int epoll;
  RecordWriter& writer;
  std::deque<Pool> pools;
  std::deque<Request> queue;
  int64_t outstanding_count = 0, defect_count = 0;
  size_t turn = 0;
  int32_t highest_step = 0;  // of any replica
};
