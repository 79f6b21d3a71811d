#include "staging/archive/child_call.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <array>
#include <climits>
#include <csignal>
#include <filesystem>

#include "base/codec.h"
#include "base/file_descriptor.h"
#include "staging/report/report_writer.h"

namespace mayfly {
namespace {

/// A child that hangs must not hold the pipes, sockets and locks whose end others wait for.
void close_shared_descriptors(int kept_descriptor) {
  std::vector<int> descriptors;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd", error)) {
    if (std::filesystem::read_symlink(entry, error).native().ends_with(" (deleted)")) continue;
    descriptors.push_back(std::stoi(entry.path().filename()));
  }
  for (const int descriptor : descriptors) {
    if (descriptor != kept_descriptor) ::close(descriptor);
  }
}

/// Writes the result of `function` to `output`, or an empty optional if `path` is a stream.
[[noreturn]] void run_child(const std::string& path, const std::function<Status()>& function,
                            pid_t parent, int output) {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (::getppid() != parent) ::_exit(EXIT_FAILURE);
  ::prctl(PR_SET_NAME, "mayfly-report");
  close_shared_descriptors(output);
  // The lookup of `path` can hang too.
  std::optional<Status> status;
  if (find_replaceable_path(path)) status = function();
  // One write that is at most this long needs no reader.
  if (status && !status->is_ok())
    status = Error{status->get_code(), status->get_error().to_string().substr(0, PIPE_BUF / 2)};
  const std::string bytes = encode(status).bytes;
  ::_exit(::write(output, bytes.data(), bytes.size()) < 0 ? EXIT_FAILURE : EXIT_SUCCESS);
}

}  // namespace

Status call_in_child_process(const std::string& path, const std::function<Status()>& function) {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) != 0) return function();
  const FileDescriptor input(ends[0]);
  const FileDescriptor output(ends[1]);
  const pid_t parent = ::getpid();
  const pid_t child = ::fork();
  if (child < 0) return function();
  if (child == 0) run_child(path, function, parent, output.get());
  TEMP_FAILURE_RETRY(::waitpid(child, nullptr, 0));
  std::array<char, PIPE_BUF> bytes{};
  const ssize_t length = ::read(input.get(), bytes.data(), bytes.size());
  if (length <= 0) return make_error(ESRCH, "the process that wrote {:?} was killed", path);
  ASSIGN_OR_RETURN(const std::optional<Status> status,
                   decode<std::optional<Status>>(std::string(bytes.data(), length)));
  return status ? *status : function();
}

std::shared_ptr<std::atomic<uint64_t>> create_shared_counter() {
  using Counter = std::atomic<uint64_t>;
  void* address =
      ::mmap(nullptr, sizeof(Counter), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  MAYFLY_CHECK(address != MAP_FAILED);
  return {new (address) Counter(), [](Counter* counter) { ::munmap(counter, sizeof(Counter)); }};
}

}  // namespace mayfly
