// The replacements of the `dprintf` family, which writes at the file offset inside libc.

#include <cstdarg>

#include "client/preload/descriptor_table.h"
#include "client/preload/interpose.h"

namespace mayfly::preload {

MAYFLY_INTERPOSE(int, vdprintf, int descriptor, const char* format, va_list arguments) {
  return use_kernel_offset(descriptor,
                           [&] { return next_vdprintf(descriptor, format, arguments); });
}

MAYFLY_INTERPOSE(int, __vdprintf_chk, int descriptor, int level, const char* format,
                 va_list arguments) {
  return use_kernel_offset(
      descriptor, [&] { return next___vdprintf_chk(descriptor, level, format, arguments); });
}

MAYFLY_EXPORT(int, dprintf, int descriptor, const char* format, ...) {
  va_list arguments;
  va_start(arguments, format);
  const int result = wrap_vdprintf(descriptor, format, arguments);
  va_end(arguments);
  return result;
}

MAYFLY_EXPORT(int, __dprintf_chk, int descriptor, int level, const char* format, ...) {
  va_list arguments;
  va_start(arguments, format);
  const int result = wrap___vdprintf_chk(descriptor, level, format, arguments);
  va_end(arguments);
  return result;
}

}  // namespace mayfly::preload
