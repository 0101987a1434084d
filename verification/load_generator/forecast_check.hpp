// Checks one forecast response against its request, and copies its tags into the record.
#pragma once

#include <algorithm>
#include <cmath>
#include <chrono>
#include <unordered_set>
#include <utility>

#include "json_reader.hpp"
#include "plan.hpp"
#include "record.hpp"

class ForecastCheck {
 public:
  ForecastCheck(const SitePlan& site, const Request& request, RequestRecord& record)
      : site(site), request(request), record(record), tags(site.neighbors.size(), UNLISTED) {}

  void check_body(std::string_view body) {
    try {
      JsonReader reader(body);
      reader.read_object([&](std::string_view key) { read_field(reader, key); });
      reader.expect_end();
      if (seen_fields != (1u << std::size(FIELDS)) - 1) throw JsonError();
      check_tags();
    } catch (const JsonError&) {
      record.defects |= MALFORMED;
    }
  }

 private:
  static constexpr int64_t UNLISTED = INT64_MIN, MISSING = INT64_MIN + 1, MAX_STALENESS = 3;
  static constexpr int HORIZONS_MIN[] = {15, 30, 60};
  static constexpr std::string_view MODES[] = {"local_only", "partial", "joint"};
  static constexpr std::string_view FIELDS[] = {
      "site_id",        "step", "mode",       "neighbor_steps", "missing_neighbors", "origin",
      "latest_reading", "unit", "interval_s", "horizons_min",   "forecasts"};

  // Returns the size of `values` if `value` is absent.
  static size_t find_index(const auto& values, std::string_view value) {
    return std::find(std::begin(values), std::end(values), value) - std::begin(values);
  }

  static uint32_t read_timestamp(JsonReader& reader) {
    using namespace std::chrono;
    constexpr std::string_view PATTERN = "0000-00-00T00:00:00Z";
    std::string_view text = reader.read_string();
    auto matches = [](char actual, char expected) {
      return expected == '0' ? actual >= '0' && actual <= '9' : actual == expected;
    };
    if (!std::ranges::equal(text, PATTERN, matches)) throw JsonError();
    auto read_pair = [&](size_t index) { return 10 * (text[index] - '0') + text[index + 1] - '0'; };
    year_month_day date = year(100 * read_pair(0) + read_pair(2)) / read_pair(5) / read_pair(8);
    int hour = read_pair(11), minute = read_pair(14), second = read_pair(17);
    if (!date.ok() || hour > 23 || minute > 59 || second > 59) throw JsonError();
    int64_t day_count = sys_days(date).time_since_epoch().count();
    return 86400 * day_count + 3600 * hour + 60 * minute + second;
  }

  void flag_unless(bool condition, Defect defect) {
    if (!condition) record.defects |= defect;
  }

  void read_field(JsonReader& reader, std::string_view key) {
    if (key == "detector_flags") return read_flags(reader);
    size_t field_index = find_index(FIELDS, key);
    if (field_index == std::size(FIELDS)) return reader.skip_value();
    seen_fields |= 1u << field_index;
    if (key == "site_id") flag_unless(reader.read_string() == site.site_id, WRONG_SITE);
    else if (key == "step") record.step = reader.read_number<int32_t>();
    else if (key == "mode") record.mode = find_index(MODES, reader.read_string());
    else if (key == "origin") record.origin = read_timestamp(reader);
    else if (key == "unit") flag_unless(!reader.read_string().empty(), MALFORMED);
    else if (key == "interval_s") flag_unless(reader.read_number<int>() > 0, MALFORMED);
    else if (key == "horizons_min") read_horizons(reader);
    else if (key == "forecasts") read_forecasts(reader);
    else if (key == "latest_reading")
      record.latest_reading = reader.accept_literal("null") ? 0 : read_timestamp(reader);
    else if (key == "missing_neighbors")
      reader.read_array([&] { set_tag(reader.read_string(), MISSING); });
    else
      reader.read_object([&](std::string_view id) { set_tag(id, reader.read_number<int32_t>()); });
  }

  void read_flags(JsonReader& reader) {
    reader.read_object([&](std::string_view flag) {
      if (flag == "no_readings")
        reader.read_array([&] { detectors_without_readings.insert(reader.read_string()); });
      else if (flag == "warming_up")
        reader.read_array([&] { detectors_warming_up.insert(reader.read_string()); });
      else reader.skip_value();
    });
  }

  void read_horizons(JsonReader& reader) {
    size_t count = 0;
    reader.read_array([&] {
      if (count == std::size(HORIZONS_MIN) || reader.read_number<int>() != HORIZONS_MIN[count++])
        throw JsonError();
    });
    flag_unless(count == std::size(HORIZONS_MIN), MALFORMED);
  }

  // The cost is proportional to the response, and not to the site.
  void read_forecasts(JsonReader& reader) {
    const bool is_whole_site = request.detector_count == 0;
    std::vector<char> is_seen(is_whole_site ? site.detectors.size() : request.detector_count);
    size_t next_index = 0;
    reader.read_object([&](std::string_view detector_id) {
      if (is_whole_site && !detector_id.empty() && detector_id == site.optional_detector) {
        flag_unless(!std::exchange(record.has_optional_detector, true), WRONG_DETECTORS);
        return read_values(reader, detector_id, Defect{});  // a new one has no readings at first
      }
      size_t index = is_whole_site ? site.detectors.find_index(detector_id, next_index)
                                   : find_requested_index(detector_id);
      flag_unless(index < is_seen.size() && !std::exchange(is_seen[index], true), WRONG_DETECTORS);
      next_index = index + 1;
      read_values(reader, detector_id, NO_READINGS);
    });
    flag_unless(std::ranges::count(is_seen, false) == 0, WRONG_DETECTORS);
  }

  // Returns request.detector_count if `detector_id` was not requested.
  size_t find_requested_index(std::string_view detector_id) const {
    size_t index = 0;
    while (index < request.detector_count &&
           site.detectors[request.detector_indexes[index]] != detector_id)
      ++index;
    return index;
  }

  // `flagged_null_defect` applies to a null value of a detector with the flag no_readings.
  void read_values(JsonReader& reader, std::string_view detector_id, Defect flagged_null_defect) {
    size_t value_count = 0;
    reader.read_array([&] {
      ++value_count;
      if (reader.accept_unsigned_element()) return;
      if (reader.accept_literal("null")) {
        if (detectors_without_readings.contains(detector_id)) record.defects |= flagged_null_defect;
        else if (!detectors_warming_up.contains(detector_id)) record.defects |= INVALID_VALUE;
        else record.defects |= NOT_LOADED;
      } else {
        double value = reader.read_number<double>();
        flag_unless(std::isfinite(value) && value >= 0, INVALID_VALUE);
      }
    });
    flag_unless(value_count == std::size(HORIZONS_MIN), MALFORMED);
  }

  void set_tag(std::string_view neighbor_id, int64_t tag) {
    size_t index = site.neighbors.find_index(neighbor_id, next_neighbor_index);
    next_neighbor_index = index + 1;
    if (index < tags.size() && tags[index] == UNLISTED) tags[index] = tag;
    else record.defects |= WRONG_NEIGHBORS;
  }

  void check_tags() {
    size_t used_count = 0;
    for (size_t index = 0; index < tags.size(); ++index) {
      flag_unless(tags[index] != UNLISTED, WRONG_NEIGHBORS);
      if (tags[index] == UNLISTED || tags[index] == MISSING) continue;
      ++used_count;
      int64_t lag = record.step - tags[index];
      flag_unless(std::abs(lag) <= MAX_STALENESS, STALE_NEIGHBOR);
      int8_t recorded_lag = std::clamp<int64_t>(lag, -127, 127);
      if (index < RECORDED_NEIGHBOR_COUNT) record.neighbor_lags[index] = recorded_lag;
      else if (record.further_neighbor_count++ == 0 || recorded_lag > record.further_neighbor_lag)
        record.further_neighbor_lag = recorded_lag;
    }
    bool uses_none = used_count == 0, uses_all = used_count == tags.size();
    flag_unless((record.mode == LOCAL_ONLY && uses_none) || (record.mode == JOINT && uses_all) ||
                    (record.mode == PARTIAL && !uses_none && !uses_all),
                WRONG_MODE);
    flag_unless(record.step >= request.minimum_step, STEP_BACKWARD);
  }

  const SitePlan& site;
  const Request& request;
  RequestRecord& record;
  std::vector<int64_t> tags;
  size_t next_neighbor_index = 0;
  std::unordered_set<std::string_view> detectors_without_readings, detectors_warming_up;
  unsigned seen_fields = 0;
};
