/* Preload it to delay the synchronous writes of site s000. The delay changes every 5 s. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static const int DELAYS_MS[] = {350, 0, 200, 200, 600, 0, 350, 350, 1200, 100, 450, 0};

static void delay_write(int descriptor) {
    char link[64], path[512] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/s000/state/"))
        usleep(1000 * DELAYS_MS[time(NULL) / 5 % 12]);
}

ssize_t pwrite64(int descriptor, const void *data, size_t size, off64_t offset) {
    static ssize_t (*next)(int, const void *, size_t, off64_t);
    next = next ? next : dlsym(RTLD_NEXT, "pwrite64");
    if (fcntl(descriptor, F_GETFL) & O_DSYNC) delay_write(descriptor);
    return next(descriptor, data, size, offset);
}
