#include "preload/next_function.h"

#include <dlfcn.h>

#include <utility>

#include "client/call_scope.h"

namespace mayfly::preload {
namespace {

[[gnu::constructor]] void resolve_libc_syscall() { libc_syscall.resolve_address(); }

}  // namespace

SymbolLookUp* get_libc_dlsym() {
  static constinit std::atomic<SymbolLookUp*> function = nullptr;
  if (function == nullptr) {
    function = reinterpret_cast<SymbolLookUp*>(::dlvsym(RTLD_NEXT, "dlsym", kFirstGlibcVersion));
  }
  return function;
}

void* find_next_symbol(const char* name, const char* version) {
  void* address = version != nullptr ? ::dlvsym(RTLD_NEXT, name, version) : nullptr;
  if (address == nullptr) address = get_libc_dlsym()(RTLD_NEXT, name);
  if (address == nullptr) ::dlerror();  // The program must not see the message.
  return address;
}

void restore_materialization_error() {
  if (!client::CallScope::is_available()) return;  // The library has made this call itself.
  const int error = std::exchange(materialization_error, 0);
  if (errno == EBADF) errno = error;
}

}  // namespace mayfly::preload
