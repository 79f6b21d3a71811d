// The replacements of the dynamic loader's functions, through which a program can reach libc past
// the library, as Julia's `ccall` and Python's `ctypes.CDLL("libc.so.6")` do.
//
// These functions take their search scope and path from the return address, so each is forwarded by
// a tail call. See journal/preload-compatibility.md.

#include <algorithm>
#include <span>

#include "preload/asan_option.h"
#include "preload/interpose.h"
#include "preload/placeholders.h"

namespace mayfly::preload {

// The linker defines these for the section of `MAYFLY_LIST_NAME`.
[[gnu::visibility("hidden")]] extern const char* const names_begin[] __asm__(
    "__start_mayfly_names");
[[gnu::visibility("hidden")]] extern const char* const names_end[] __asm__("__stop_mayfly_names");

namespace {

/// The functions that the library must see even if every descriptor is real.
constexpr std::array kObservedFunctions = {
    "chroot",    "dlmopen",     "dlopen",    "inotify_add_watch", "inotify_rm_watch",
    "prlimit",   "prlimit64",   "setegid",   "seteuid",           "setgid",
    "setns",     "setregid",    "setresgid", "setresuid",         "setreuid",
    "setrlimit", "setrlimit64", "setuid",    "syscall",           "ulimit",
    "umask",     "unshare"};

bool contains_name(std::span<const char* const> names, std::string_view name) {
  return std::ranges::find(names, name) != names.end();
}

/// `dlsym` for a `name` that the library replaces, and the `handle` of a library.
void* look_up_replaced_function(void* handle, const char* name) {
  void* const replacement = get_libc_dlsym()(RTLD_DEFAULT, name);
  void* const hidden = find_next_symbol(name);
  void* const address = get_libc_dlsym()(handle, name);  // Last, since it sets `dlerror`.
  if (address == nullptr || address == replacement) return address;
  if (address == hidden && contains_name(kObservedFunctions, name)) return replacement;
  disable_placeholders();
  return address;
}

/// With RTLD_DEEPBIND, all calls of the loaded library go directly to libc.
void prepare_loading(int flags) {
  if ((flags & RTLD_DEEPBIND) != 0) disable_placeholders();
}

}  // namespace

MAYFLY_EXPORT(void*, dlsym, void* handle, const char* name) {
  const bool may_bypass_library = handle != RTLD_DEFAULT && handle != RTLD_NEXT &&
                                  contains_name({names_begin, names_end}, name);
  SymbolLookUp* const look_up = may_bypass_library ? look_up_replaced_function : get_libc_dlsym();
  MAYFLY_TAIL_CALL return look_up(handle, name);
}

MAYFLY_INTERPOSE(void*, dlopen, const char* path, int flags) {
  prepare_loading(flags);
  MAYFLY_TAIL_CALL return next_dlopen.resolve_address()(path, flags);
}

MAYFLY_INTERPOSE(void*, dlmopen, Lmid_t link_map, const char* path, int flags) {
  // Another namespace has a libc of its own.
  prepare_loading(link_map == LM_ID_BASE ? flags : RTLD_DEEPBIND);
  MAYFLY_TAIL_CALL return next_dlmopen.resolve_address()(link_map, path, flags);
}

/// AddressSanitizer's shared runtime otherwise exits because another library precedes it.
MAYFLY_EXPORT(const char*, __asan_default_options, void) { return kAsanLinkOrderOption; }

}  // namespace mayfly::preload
