// Checks one forecast response against its request, and copies its tags into the record.
#pragma once

#include <algorithm>
#include <cmath>
#include <ctime>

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
    std::tm time = {};
    std::string text(reader.read_string());
    if (!strptime(text.c_str(), "%Y-%m-%dT%H:%M:%SZ", &time)) throw JsonError();
    return timegm(&time);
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
      if (flag != "no_readings") return reader.skip_value();
      reader.read_array([&] { detectors_without_readings.emplace_back(reader.read_string()); });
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

  void read_forecasts(JsonReader& reader) {
    std::vector<char> expected(site.detectors.size(), request.detector_count == 0);
    for (size_t i = 0; i < request.detector_count; ++i) expected[request.detector_indexes[i]] = true;
    size_t index = 0;  // manifest order is the usual case and needs no search
    reader.read_object([&](std::string_view detector_id) {
      if (index >= expected.size() || site.detectors[index] != detector_id)
        index = find_index(site.detectors, detector_id);
      if (index < expected.size() && expected[index]) expected[index++] = false;
      else record.defects |= WRONG_DETECTORS;
      size_t value_count = 0;
      bool has_readings = !std::ranges::count(detectors_without_readings, detector_id);
      reader.read_array([&] {
        if (reader.accept_literal("null")) {
          record.defects |= has_readings ? INVALID_VALUE : NO_READINGS;
        } else {
          double value = reader.read_number<double>();
          flag_unless(std::isfinite(value) && value >= 0, INVALID_VALUE);
        }
        ++value_count;
      });
      flag_unless(value_count == std::size(HORIZONS_MIN), MALFORMED);
    });
    flag_unless(std::count(expected.begin(), expected.end(), true) == 0, WRONG_DETECTORS);
  }

  void set_tag(std::string_view neighbor_id, int64_t tag) {
    size_t index = find_index(site.neighbors, neighbor_id);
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
      if (index < RECORDED_NEIGHBOR_COUNT)
        record.neighbor_lags[index] = std::clamp<int64_t>(lag, -127, 127);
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
  std::vector<std::string> detectors_without_readings;
  unsigned seen_fields = 0;
};
