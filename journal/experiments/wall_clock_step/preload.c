// Adds the nanoseconds in the file $WALL_CLOCK_FILE to CLOCK_REALTIME, in this process tree only.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

static int (*original)(clockid_t, struct timespec*);
static volatile int64_t* offset_ns;

__attribute__((constructor)) static void map_offset(void) {
  int descriptor = open(getenv("WALL_CLOCK_FILE"), O_RDONLY);
  offset_ns = mmap(NULL, sizeof *offset_ns, PROT_READ, MAP_SHARED, descriptor, 0);
  close(descriptor);
  original = dlsym(RTLD_NEXT, "clock_gettime");
}

int clock_gettime(clockid_t clock, struct timespec* time) {
  if (!original) map_offset();
  int status = original(clock, time);
  if (clock == CLOCK_REALTIME) {
    int64_t total_ns = time->tv_sec * 1000000000 + time->tv_nsec + *offset_ns;
    *time = (struct timespec){total_ns / 1000000000, total_ns % 1000000000};
  }
  return status;
}
