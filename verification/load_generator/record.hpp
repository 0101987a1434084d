// The request record and its writer. verification/record.py documents and reads the format.
#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

constexpr size_t RECORDED_NEIGHBOR_COUNT = 32;
constexpr int8_t NEIGHBOR_UNUSED = -128;

enum Failure : uint16_t { UNREACHABLE = 1, TIMEOUT, CONNECTION_CLOSED, INVALID_HTTP };
enum Mode : uint8_t { LOCAL_ONLY, PARTIAL, JOINT };
enum Defect : uint16_t {
  MALFORMED = 1,
  WRONG_SITE = 2,
  WRONG_DETECTORS = 4,
  INVALID_VALUE = 8,
  WRONG_NEIGHBORS = 16,
  STALE_NEIGHBOR = 32,
  WRONG_MODE = 64,
  STEP_BACKWARD = 128,
  NO_READINGS = 256,
  NOT_LOADED = 512,
};

struct RequestRecord {
  int64_t scheduled_us;
  uint32_t send_delay_us, latency_us;
  int32_t step;
  uint32_t origin, latest_reading;
  uint16_t site_index, status, defects;
  uint8_t mode, detector_count;
  int8_t neighbor_lags[RECORDED_NEIGHBOR_COUNT];
  uint16_t further_neighbor_count;
  int8_t further_neighbor_lag;
  bool has_optional_detector;
};
static_assert(sizeof(RequestRecord) == 72);

[[noreturn]] inline void exit_with_errno(const std::string& operation) {
  std::perror(operation.c_str());
  std::exit(1);
}

// Writes on its own thread, so that a busy disk does not delay requests.
class RecordWriter {
 public:
  explicit RecordWriter(const std::string& path) : file(std::fopen(path.c_str(), "wb")) {
    if (!file) exit_with_errno(path);
    thread = std::thread([this] {
      while (!stopped) {
        std::this_thread::sleep_for(std::chrono::milliseconds(50));
        flush_records();
      }
    });
  }

  ~RecordWriter() {
    stopped = true;
    thread.join();
    flush_records();
    std::fclose(file);
  }

  void append_record(const RequestRecord& record) {
    std::lock_guard lock(mutex);
    pending.push_back(record);
  }

 private:
  void flush_records() {
    {
      std::lock_guard lock(mutex);
      pending.swap(writing);
    }
    size_t count = std::fwrite(writing.data(), sizeof(RequestRecord), writing.size(), file);
    if (count != writing.size() || std::fflush(file)) exit_with_errno("write request records");
    writing.clear();
  }

  std::FILE* file;
  std::vector<RequestRecord> pending, writing;
  std::mutex mutex;
  std::atomic<bool> stopped = false;
  std::thread thread;
};
