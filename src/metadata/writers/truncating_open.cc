#include "metadata/writers/truncating_open.h"

#include "base/planted_bug.h"
#include "metadata/files/inodes.h"
#include "metadata/writers/writers.h"

namespace mayfly {

Task<Result<AddTruncatingWriter::Reply>> serve_request(MetadataOperation operation,
                                                       const AddTruncatingWriter& request) {
  using Reply = AddTruncatingWriter::Reply;
  MetadataShard& shard = operation.shard;
  const FileId file = request.file;
  const AddWriter registration{
      .file = file, .sync = request.sync, .is_write_only = request.is_write_only};
  const FileLatch latch = co_await shard.latch_file(file);
  CO_ASSIGN_OR_RETURN(Inode inode, co_await recover_inode(shard, file));
  CO_RETURN_IF_ERROR(check_regular_file(inode.type));
  // `SetAttributes` lets the writers of a shared file share one truncate.
  if (!inode.writers.empty() || inode.is_importing) {
    CO_ASSIGN_OR_RETURN(InodeGrant grant, co_await add_latched_writer(operation, registration));
    co_return Reply{std::move(grant)};
  }
  // The latch keeps the file until the sender is a holder again.
  shard.get_holders().remove_holder(request.released, operation.get_request_id());
  if (!is_bug_planted("truncating_open_skips_drain"))
    CO_RETURN_IF_ERROR(co_await shard.get_holders().drain_file(file, {}));
  CO_ASSIGN_OR_RETURN(inode, shard.load_inode(file));
  Mutation mutation;
  apply_attribute_change(operation, mutation, {file, {.size = 0}}, inode, /*truncates=*/true);
  apply_registration(operation, inode, registration);
  put_inode(mutation, file, inode);
  CO_RETURN_IF_ERROR(operation.attempt.submit_with_reply(
      std::move(mutation), Reply{{make_inode_state(file, inode)}, true}));
  CO_ASSIGN_OR_RETURN(inode, co_await recover_inode(shard, file));
  co_return Reply{{make_inode_state(file, inode), grant_hold(operation, file, inode)}, true};
}

}  // namespace mayfly
