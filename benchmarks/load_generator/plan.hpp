// The workload of one generator process, which runner.py writes to its standard input.
#pragma once

#include <cstdint>
#include <iomanip>
#include <istream>
#include <stdexcept>
#include <string>
#include <vector>

constexpr size_t MAX_SUBSET_SIZE = 5;

struct ReplicaPlan {
  std::string address;
  uint16_t port;
  bool uses_tls;
};

struct SitePlan {
  std::string site_id, token;
  double weight;
  size_t connection_count;  // per replica
  std::vector<ReplicaPlan> replicas;
  std::vector<std::string> neighbors, detectors, url_encoded_detectors;
};

struct Plan {
  std::string record_path;
  double rate, duration_s, start_at, timeout_s, subset_fraction, churn_fraction;
  double burst_size, burst_window_s;
  int64_t clock_offset_us;
  uint64_t seed;
  std::vector<SitePlan> sites;
};

struct Request {
  int64_t scheduled_us = 0, sent_us = 0;
  int32_t minimum_step = 0;    // highest step received from the site before sent_us
  uint8_t detector_count = 0;  // 0 requests the whole site
  uint32_t detector_indexes[MAX_SUBSET_SIZE] = {};
};

inline std::vector<std::string> read_strings(std::istream& input) {
  size_t count = 0;
  input >> count;
  std::vector<std::string> strings(count);
  for (auto& string : strings) input >> std::quoted(string);
  return strings;
}

inline Plan read_plan(std::istream& input) {
  Plan plan;
  size_t site_count = 0;
  input >> std::quoted(plan.record_path) >> plan.rate >> plan.duration_s >> plan.start_at >>
      plan.timeout_s >> plan.subset_fraction >> plan.churn_fraction >> plan.burst_size >>
      plan.burst_window_s >> plan.clock_offset_us >> plan.seed >> site_count;
  plan.sites.resize(site_count);
  for (auto& site : plan.sites) {
    size_t replica_count = 0;
    input >> std::quoted(site.site_id) >> std::quoted(site.token) >> site.weight >>
        site.connection_count >> replica_count;
    site.replicas.resize(replica_count);
    for (auto& replica : site.replicas)
      input >> std::quoted(replica.address) >> replica.port >> replica.uses_tls;
    site.neighbors = read_strings(input);
    site.detectors = read_strings(input);
    site.url_encoded_detectors = read_strings(input);
  }
  if (!input || plan.sites.empty()) throw std::runtime_error("invalid plan on standard input");
  return plan;
}
