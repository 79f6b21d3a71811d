#include "fs/io/killed_writers.h"

#include "fs/io/writes.h"

namespace mayfly {
namespace {

Task<Result<Attributes>> send_change(Client& client, FileState& file, AttributeChange change,
                                     RetryLimits limits) {
  co_return co_await retry_operation(client.node, limits, [&](RequestScope scope) {
    return change_attributes(client, file, change, scope);
  });
}

Task<Status> report_kill(Client& client, FileRef file, AttributeChange mark) {
  const Result<Attributes> marked = co_await send_change(client, *file, std::move(mark), {});
  --file->activity->kill_report_count;
  file->activity->changed.notify_all();
  CO_RETURN_IF_ERROR(marked);
  co_return {};
}

}  // namespace

Task<Status> mark_killed_writer(Client& client, FileId id, AttributeChange mark,
                                Deadline deadline) {
  FileRef file = client.cache.get_file(id);
  ++file->get_activity().kill_report_count;
  Task<Status> report = report_kill(client, std::move(file), std::move(mark));
  if (!client.node.membership.is_sole_survivor()) {
    co_return co_await run_detached(std::move(report), deadline);
  }
  // Until the request gets through, only this node can stage the file out.
  client.node.executor.spawn(discard_status(std::move(report)));
  co_return {};
}

Task<Status> wait_for_kill_reports(FileState& file, Deadline deadline) {
  while (file.activity->kill_report_count > 0) {
    if (deadline.has_passed()) co_return Error{ETIMEDOUT};
    co_await file.activity->changed.wait(deadline.get_earliest_time());
  }
  co_return {};
}

Task<> clear_killed_writer(Client& client, FileState& file, uint32_t kill_count,
                           RetryLimits limits) {
  std::ignore = co_await send_change(client, file, {.cleared_kill_count = kill_count}, limits);
}

}  // namespace mayfly
