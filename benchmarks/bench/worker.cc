#include "bench/worker.h"

#include <cstdlib>
#include <thread>

#include "bench/report.h"

namespace mayfly::bench {

Completion execute_assignment(const Phase& phase, const Assignment& assignment,
                              const FileTree& tree, const MountProbe& probe,
                              const std::function<void()>& report_midpoint) {
  Completion completion = {.rank_index = assignment.rank.index};
  const uint64_t step_count = phase.get_step_count(assignment.rank);
  for (uint64_t step = assignment.first_step; step < step_count; ++step) {
    if (assignment.reports_midpoint && step == step_count / 2) report_midpoint();
    const StepContext context = {assignment.rank, tree, completion.statistics,
                                 step < assignment.retry_step_limit};
    if (const Status status = phase.run_step(context, step); !status) {
      completion.failed_step = step;
      completion.error = status.get_error().to_string();
      completion.is_mount_failure = probe.is_mount_failure(status.get_error());
      break;
    }
  }
  return completion;
}

void run_worker(MessageClient& client, const Registration& registration, const Workload& workload) {
  const FileTree tree(registration.directory, workload.transfer_size);
  const MountProbe probe(registration.directory);
  const auto execute_and_reply = [&](const Assignment& assignment) {
    client.send_message(
        execute_assignment(workload.phases[assignment.phase_index], assignment, tree, probe,
                           [&] { client.send_message(MidpointNotice{assignment.phase_index}); }));
  };

  client.send_message(registration);
  while (true) {
    const Result<Message> message = client.receive_message();
    if (!message) {
      print_error(make_error(EIO, "coordinator: {}", message.get_error().to_string()));
      std::_Exit(EXIT_FAILURE);
    }
    if (const auto* shutdown = std::get_if<Shutdown>(&*message)) {
      std::_Exit(shutdown->is_success ? EXIT_SUCCESS : EXIT_FAILURE);
    }
    const auto* assignment = std::get_if<Assignment>(&*message);
    if (!assignment || assignment->phase_index >= workload.phases.size()) {
      print_error(make_error(EPROTO, "coordinator: unexpected message type {}", message->index()));
      std::_Exit(EXIT_FAILURE);
    }
    std::thread(execute_and_reply, *assignment).detach();
  }
}

}  // namespace mayfly::bench
