// One open-loop generator process: Poisson arrivals that never wait for a response.
// Reads a Plan from standard input, connects, and prints a line. Once standard input is closed, it
// sends requests, writes their records, and prints its own load as JSON.

#include <poll.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <csignal>
#include <iostream>
#include <random>

#include "site_client.hpp"

static volatile std::sig_atomic_t interrupted = 0;

class Generator {
 public:
  explicit Generator(const Plan& plan) : plan(plan), writer(plan.record_path), random(plan.seed) {
    std::vector<double> weights;
    for (size_t index = 0; index < plan.sites.size(); ++index) {
      clients.emplace_back(plan, index, epoll, writer);
      weights.push_back(plan.sites[index].weight);
    }
    min_connection_counts.resize(clients.size());
    site_distribution = {weights.begin(), weights.end()};
  }

  // Waits until plan.start_at or, if that is 0, until the pools of all reachable sites are full or
  // the number of connections has not grown for CONNECT_PHASE_US.
  void open_connections() {
    int64_t deadline_us = plan.start_at ? plan.start_at * 1e6 : get_time_us() + CONNECT_PHASE_US;
    size_t highest_count = 0;
    while (!interrupted && get_time_us() < deadline_us &&
           (plan.start_at || std::ranges::any_of(clients, &SiteClient::is_connecting))) {
      process_events(deadline_us);
      size_t count = 0;
      for (auto& client : clients) count += client.count_open_connections();
      if (count > highest_count && !plan.start_at) deadline_us = get_time_us() + CONNECT_PHASE_US;
      highest_count = std::max(highest_count, count);
    }
  }

  // All processes of a run start together, however long each took to connect.
  void wait_for_closed_input() {
    pollfd input = {STDIN_FILENO, 0, 0};
    while (!interrupted && poll(&input, 1, 0) <= 0) process_events(get_time_us() + 1000);
  }

  void send_requests() {
    maintenance_period_us = MAINTENANCE_PERIOD_US;
    for (auto& client : clients) client.end_connect_phase();
    min_connection_counts.assign(clients.size(), SIZE_MAX);
    for (size_t index = 0; index < clients.size(); ++index) sample_connection_count(index);
    const int64_t start_us = get_time_us(), end_us = start_us + plan.duration_s * 1e6;
    const std::clock_t start_cpu = std::clock();
    long request_count = 0, late_count = 0;
    double elapsed_us = 0;
    int64_t next_us = start_us;
    while (!interrupted && next_us < end_us) {
      for (int64_t now_us = get_time_us(); next_us <= now_us && next_us < end_us;) {
        // Thinning: candidates arrive at the peak rate and are kept in proportion to the rate.
        bool in_burst = next_us % 60'000'000 < plan.burst_window_s * 1e6;
        double peak_rate = plan.rate + plan.burst_size / plan.burst_window_s;
        if (in_burst || draw_boolean(plan.rate / peak_rate)) {
          ++request_count;
          late_count += get_time_us() - next_us > LATE_THRESHOLD_US;
          submit_request(next_us);
        }
        elapsed_us += std::exponential_distribution(peak_rate / 1e6)(random);
        next_us = start_us + static_cast<int64_t>(elapsed_us);
      }
      process_events(next_us);
    }
    std::printf("{\"request_count\": %ld, \"late_count\": %ld, \"cpu_utilization\": %.4f",
                request_count, late_count,
                1e6 * (std::clock() - start_cpu) / CLOCKS_PER_SEC / (get_time_us() - start_us + 1));
    std::printf(", \"min_connection_counts\": [");
    for (size_t index = 0; index < clients.size(); ++index)
      std::printf("%s%zu", index ? ", " : "", min_connection_counts[index]);
    std::printf("]}\n");
  }

  void drain_requests() {
    while (std::ranges::any_of(clients, &SiteClient::has_requests)) process_events(INT64_MAX);
  }

 private:
  static constexpr int64_t CONNECT_PHASE_US = 15'000'000, MAINTENANCE_PERIOD_US = 100'000;
  static constexpr int64_t LATE_THRESHOLD_US = 1000;

  bool draw_boolean(double probability) { return std::bernoulli_distribution(probability)(random); }

  void sample_connection_count(size_t site_index) {
    size_t& count = min_connection_counts[site_index];
    count = std::min(count, clients[site_index].count_open_connections());
  }

  void submit_request(int64_t scheduled_us) {
    size_t site_index = site_distribution(random);
    size_t detector_count = plan.sites[site_index].detectors.size();
    Request request = {.scheduled_us = scheduled_us};
    if (draw_boolean(plan.sites[site_index].subset_fraction)) {
      size_t subset_size = 1 + random() % std::min(MAX_SUBSET_SIZE, detector_count);
      while (request.detector_count < subset_size) {
        uint32_t index = random() % detector_count, *chosen = request.detector_indexes;
        if (!std::count(chosen, chosen + request.detector_count, index))
          chosen[request.detector_count++] = index;
      }
    }
    clients[site_index].submit_request(request, draw_boolean(plan.churn_fraction));
  }

  // Handles one batch of socket events, or sleeps until there is one, at most until deadline_us.
  void process_events(int64_t deadline_us) {
    epoll_event events[16];
    int64_t sleep_us = std::min(deadline_us, next_maintenance_us) - get_time_us();
    timespec timeout = {0, std::max<int64_t>(sleep_us, 0) * 1000};
    int event_count = epoll_pwait2(epoll, events, std::size(events), &timeout, nullptr);
    for (int index = 0; index < event_count; ++index) {
      auto& connection = *static_cast<Connection*>(events[index].data.ptr);
      connection.client->handle_event(connection);
    }
    int64_t now_us = get_time_us();
    if (now_us >= next_maintenance_us) {  // one site at a time, which keeps each pause short
      size_t site_index = maintenance_count++ % clients.size();
      sample_connection_count(site_index);
      clients[site_index].maintain_pool(now_us);
      next_maintenance_us = now_us + maintenance_period_us / clients.size();
    }
  }

  const Plan& plan;
  const int epoll = epoll_create1(0);
  RecordWriter writer;
  std::deque<SiteClient> clients;
  std::mt19937_64 random;
  std::discrete_distribution<size_t> site_distribution;
  std::vector<size_t> min_connection_counts;  // by site, since the first request
  int64_t maintenance_period_us = MAINTENANCE_PERIOD_US / 5;  // shorter while the pools fill
  int64_t next_maintenance_us = 0;
  size_t maintenance_count = 0;
};

int main() {
  std::signal(SIGPIPE, SIG_IGN);
  for (int number : {SIGINT, SIGTERM}) std::signal(number, [](int) { interrupted = 1; });
  prctl(PR_SET_TIMERSLACK, 1000);
  rlimit limit;
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);

  const Plan plan = read_plan(std::cin);
  clock_offset_us = plan.clock_offset_us;
  Generator generator(plan);
  generator.open_connections();
  std::cout << "connected" << std::endl;
  generator.wait_for_closed_input();
  generator.send_requests();
  generator.drain_requests();
}
