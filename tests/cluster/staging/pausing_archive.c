// A preload library. The first process that is about to make the call $PAUSED_CALL on a path that
// contains $PAUSED_PATH writes its pid to $PID_FILE, and stops. It empties that file after the call.
// With $PAUSES_IN_KERNEL, `open` has copied its path by then, as the kernel does.

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int pause_if_selected(const char* call, const char* path) {
  if (strcmp(call, getenv("PAUSED_CALL")) != 0 || !strstr(path, getenv("PAUSED_PATH"))) return 0;
  FILE* file = fopen(getenv("PID_FILE"), "wx");
  if (!file) return 0;
  fprintf(file, "%d", getpid());
  fclose(file);
  raise(SIGSTOP);
  return 1;
}

static int finish_call(int has_paused, long result) {
  const int code = errno;
  if (has_paused && truncate(getenv("PID_FILE"), 0) != 0) abort();
  errno = code;
  return (int)result;
}

int open(const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const mode_t mode = va_arg(arguments, mode_t);
  va_end(arguments);
  if (getenv("PAUSES_IN_KERNEL")) path = strdupa(path);
  const int has_paused = pause_if_selected("open", path);
  return finish_call(has_paused, syscall(SYS_openat, AT_FDCWD, path, flags, mode));
}

int chmod(const char* path, mode_t mode) {
  const int has_paused = pause_if_selected("chmod", path);
  return finish_call(has_paused, syscall(SYS_fchmodat, AT_FDCWD, path, mode));
}

int symlink(const char* target, const char* path) {
  const int has_paused = pause_if_selected("symlink", path);
  return finish_call(has_paused, syscall(SYS_symlinkat, target, AT_FDCWD, path));
}

int utimensat(int directory, const char* path, const struct timespec times[2], int flags) {
  const int has_paused = pause_if_selected("utimensat", path);
  return finish_call(has_paused, syscall(SYS_utimensat, directory, path, times, flags));
}
