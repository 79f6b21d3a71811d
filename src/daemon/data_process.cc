#include "daemon/data_process.h"

#include <fcntl.h>
#include <sys/prctl.h>

#include <csignal>
#include <thread>

#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "daemon/killed_child.h"

namespace mayfly {
namespace {

Status receive_status(const MessagePipe& pipe, TimePoint deadline, int interrupt_descriptor,
                      std::string_view activity) {
  const int descriptor = wait_for_input({pipe.get_descriptor(), interrupt_descriptor}, deadline);
  if (descriptor < 0) return make_error(ETIMEDOUT, "{} did not end by the deadline", activity);
  if (descriptor == interrupt_descriptor) return make_error(EINTR, "bring-up was interrupted");
  const Result<std::string> message = pipe.receive_message();
  if (!message) return make_error(ESRCH, "the data process died during bring-up");
  ASSIGN_OR_RETURN(Status status, decode<Status>(*message));
  return status;
}

Status write_and_remove_file(const std::filesystem::path& path) {
  FileDescriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  RETURN_IF_ERROR(write_whole_text(file, "ready", path));
  if (::close(file.release()) == 0 && ::unlink(path.c_str()) == 0) return {};
  return make_system_error(errno, "cannot close and remove " + path.string());
}

}  // namespace

Result<std::unique_ptr<DataProcess>> DataProcess::start(
    DataServerOptions options, const Secret& secret, Mount& mount, const FileDescriptor& log,
    absl::FunctionRef<void()> close_inherited_sockets) {
  ASSIGN_OR_RETURN(auto ends, MessagePipe::create_pair());
  const pid_t supervisor_pid = ::getpid();
  const pid_t pid = ::fork();
  if (pid < 0) return make_system_error(errno, "cannot fork the data process");
  if (pid == 0) {
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (::getppid() != supervisor_pid) ::_exit(EXIT_FAILURE);
    ::prctl(PR_SET_NAME, "mayfly-data");
    ::dup2(log.get(), STDOUT_FILENO);
    ::dup2(log.get(), STDERR_FILENO);
    ends.first.close();
    close_inherited_sockets();
    run_data_server(std::move(options), secret, mount, ends.second);
  }
  mount.close_descriptors();
  return std::unique_ptr<DataProcess>(new DataProcess(pid, std::move(ends.first)));
}

DataProcess::~DataProcess() {
  kill_process();
  if (reap_killed_child(pid_)) return;
  spdlog::warn("the killed data process {} is blocked in the kernel; not waiting for it", pid_);
}

Status DataProcess::wait_until_started(TimePoint deadline, int interrupt_descriptor) const {
  return receive_status(pipe_, deadline, interrupt_descriptor, "the start of the data process");
}

Status DataProcess::check_replicated_write(const std::filesystem::path& mount, NodeId rank,
                                           TimePoint deadline, int interrupt_descriptor) const {
  ASSIGN_OR_RETURN(const auto ends, MessagePipe::create_pair());
  const std::jthread writer([&] {
    const Status status = write_and_remove_file(mount / fmt::format(".mayfly-ready-{}", rank));
    ends.second.send_message(encode(status).bytes);
  });
  const Status status =
      receive_status(ends.first, deadline, interrupt_descriptor, "a write through the mount");
  if (!status) kill_process();  // Nothing else ends a call that waits for the mount.
  return status;
}

Result<DataProcessMessage> DataProcess::receive_message() const {
  ASSIGN_OR_RETURN(const std::string message, pipe_.receive_message());
  return decode<DataProcessMessage>(message);
}

void DataProcess::kill_process() const { ::kill(pid_, SIGKILL); }

}  // namespace mayfly
