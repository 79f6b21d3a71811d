// Precedes the preload library in LD_PRELOAD. With FORWARDS_CALL it calls the next definition, as
// a profiler does. Otherwise it calls libc's, which bypasses the library as tcmalloc does.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <sys/mman.h>

void* mmap(void* address, size_t length, int protection, int flags, int descriptor, off_t offset) {
  void* const scope = FORWARDS_CALL ? RTLD_NEXT : dlopen("libc.so.6", RTLD_LAZY);
  const __typeof__(&mmap) next_mmap = dlsym(scope, "mmap");
  return next_mmap(address, length, protection, flags, descriptor, offset);
}
