#include <malloc.h>
#include <stdint.h>
#include <string.h>
#include <Python.h>
#define NPY_NO_DEPRECATED_API NPY_2_0_API_VERSION
#include <numpy/arrayobject.h>
static PyDataMemAllocator base;
static void *slots[256][4]; static int counts[256];
static void *cached_malloc(void *c, size_t s) {
  if (s < 1024 || s > (1900 << 10)) return base.malloc(base.ctx, s);
  int shift = 60 - __builtin_clzl(s); size_t n = ((s - 1) >> shift) + 1; int i = shift * 8 + n;
  return counts[i] ? slots[i][--counts[i]] : malloc(n << shift);
}
static void cached_free(void *c, void *p, size_t s) {
  if (p && s >= 1024 && s <= (1900 << 10)) {
    size_t u = malloc_usable_size(p); int shift = 60 - __builtin_clzl(u), i = shift * 8 + (u >> shift);
    if (i < 256 && counts[i] < 4) { slots[i][counts[i]++] = p; return; }
  }
  base.free(base.ctx, p, s);
}
static PyDataMem_Handler handler = {"cached", 1};
int install(void) {
  if (_import_array() < 0) return -1;
  base = ((PyDataMem_Handler *)PyCapsule_GetPointer(PyDataMem_DefaultHandler, "mem_handler"))->allocator;
  handler.allocator = base; handler.allocator.malloc = cached_malloc; handler.allocator.free = cached_free;
  return PyDataMem_SetHandler(PyCapsule_New(&handler, "mem_handler", NULL)) == NULL;
}
