#include "client/preload/next_function.h"

#include <dlfcn.h>

namespace mayfly::preload {
namespace {

[[gnu::constructor]] void resolve_libc_syscall() { libc_syscall.resolve_address(); }

}  // namespace

void* find_next_symbol(const char* name, const char* version) {
  void* address = version != nullptr ? ::dlvsym(RTLD_NEXT, name, version) : nullptr;
  if (address == nullptr) address = ::dlsym(RTLD_NEXT, name);
  if (address == nullptr) ::dlerror();  // The program must not see the message.
  return address;
}

}  // namespace mayfly::preload
