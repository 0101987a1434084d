// The workload of one generator process, which runner.py writes to its standard input.
#pragma once

#include <cstdint>
#include <iomanip>
#include <istream>
#include <stdexcept>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

constexpr size_t MAX_SUBSET_SIZE = 5;

struct ReplicaPlan {
  std::string address;
  uint16_t port;
  bool uses_tls;
};

// A list of ids with a lookup in constant time.
class IdList {
 public:
  IdList() = default;
  IdList(const IdList&) = delete;  // the keys of `indexes` point into `ids`
  IdList(IdList&&) = default;

  void assign_ids(std::vector<std::string> new_ids) {
    ids = std::move(new_ids);
    for (size_t index = 0; index < ids.size(); ++index) indexes.emplace(ids[index], index);
  }

  size_t size() const { return ids.size(); }
  const std::string& operator[](size_t index) const { return ids[index]; }

  // Returns size() if `id` is absent. Responses usually keep the order, so that `hint` is right.
  size_t find_index(std::string_view id, size_t hint) const {
    if (hint < ids.size() && ids[hint] == id) return hint;
    auto entry = indexes.find(id);
    return entry == indexes.end() ? ids.size() : entry->second;
  }

 private:
  std::vector<std::string> ids;
  std::unordered_map<std::string_view, size_t> indexes;
};

struct SitePlan {
  std::string site_id, token, optional_detector;
  double weight, subset_fraction;
  size_t connection_count;  // per replica
  std::vector<ReplicaPlan> replicas;
  IdList neighbors, detectors;
  std::vector<std::string> url_encoded_detectors;
};

struct Plan {
  std::string record_path;
  double rate, duration_s, start_at, timeout_s, churn_fraction;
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
      plan.timeout_s >> plan.churn_fraction >> plan.burst_size >>
      plan.burst_window_s >> plan.clock_offset_us >> plan.seed >> site_count;
  plan.sites.resize(site_count);
  for (auto& site : plan.sites) {
    size_t replica_count = 0;
    input >> std::quoted(site.site_id) >> std::quoted(site.token) >> site.weight >>
        site.subset_fraction >> std::quoted(site.optional_detector) >> site.connection_count >>
        replica_count;
    site.replicas.resize(replica_count);
    for (auto& replica : site.replicas)
      input >> std::quoted(replica.address) >> replica.port >> replica.uses_tls;
    site.neighbors.assign_ids(read_strings(input));
    site.detectors.assign_ids(read_strings(input));
    site.url_encoded_detectors = read_strings(input);
  }
  if (!input || plan.sites.empty()) throw std::runtime_error("invalid plan on standard input");
  return plan;
}
