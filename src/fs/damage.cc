#include "fs/damage.h"

#include "fs/writes.h"

namespace mayfly {
namespace {

Task<Status> report_damage(Client& client, FileRef file, bool keeps_readable) {
  const AttributeChange change{.marks_damaged = true, .keeps_readable = keeps_readable};
  const Result<Attributes> marked = co_await retry_operation(
      client.node, {},
      [&](RequestScope scope) { return change_attributes(client, *file, change, scope); });
  if (!keeps_readable) --file->activity->unreadable_report_count;
  if (--file->activity->damage_report_count == 0)
    std::erase(client.unreported_damage, file->get_id());
  CO_RETURN_IF_ERROR(marked);
  co_return {};
}

}  // namespace

Status check_damage(const FileState& file) {
  const bool has_pending_mark = file.activity && file.activity->unreadable_report_count > 0;
  if (!file.inode.is_unreadable && !has_pending_mark) return {};
  return make_error(EIO, "file {} is damaged: some of its data could not be written back",
                    file.get_id());
}

Task<Status> mark_damaged(Client& client, FileId id, bool keeps_readable, Deadline deadline) {
  FileRef file = client.cache.get_file(id);
  // A truncate would have ended the hold.
  const bool is_marked =
      keeps_readable ? file->inode.attributes.is_damaged : file->inode.is_unreadable;
  if (is_marked && client.cache.has_hold(*file, Hold::kHeld)) co_return {};
  if (file->get_activity().damage_report_count++ == 0) client.unreported_damage.push_back(id);
  if (!keeps_readable) ++file->activity->unreadable_report_count;
  client.cache.withdraw_attributes(*file);
  Task<Status> report = report_damage(client, std::move(file), keeps_readable);
  if (!client.node.membership.is_sole_survivor()) {
    co_return co_await run_detached_mutation(client, std::move(report), deadline);
  }
  // No other node can read the file until the request gets through.
  client.node.executor.spawn(discard_status(std::move(report)));
  co_return {};
}

}  // namespace mayfly
