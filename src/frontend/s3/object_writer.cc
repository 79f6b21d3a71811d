#include "frontend/s3/object_writer.h"

#include "frontend/s3/key_tree.h"

namespace mayfly::s3 {

Task<Result<ObjectWriter>> ObjectWriter::create_object(Context& context, EntryName entry) {
  CO_ASSIGN_OR_RETURN(const OpenedFile file, co_await context.file_system.create_unnamed_file(
                                                 entry.directory, entry.name, kFileMode));
  co_return ObjectWriter(context, std::move(entry), file.handle);
}

Task<Status> ObjectWriter::append_buffer(WriteBuffer buffer) {
  CO_RETURN_IF_ERROR(co_await wait_for_writes(kMaxPiecesInFlight - 1));
  Task<Status> write =
      context_->file_system.write_file(handle_.get(), size_, std::as_bytes(buffer.get_bytes()));
  size_ += buffer.length;
  ++progress_->write_count;
  context_->executor.spawn(complete_write(std::move(write), std::move(buffer), progress_));
  co_return {};
}

Task<> ObjectWriter::complete_write(Task<Status> write, WriteBuffer /*buffer*/,
                                    std::shared_ptr<Progress> progress) {
  Status status = co_await write;
  if (progress->status) progress->status = std::move(status);
  --progress->write_count;
  progress->write_completed.notify_all();
}

Task<Status> ObjectWriter::wait_for_writes(size_t max_count) const {
  while (progress_->write_count > max_count) co_await progress_->write_completed.wait();
  co_return progress_->status;
}

Task<Status> ObjectWriter::append_object(ObjectReader& reader, ContentHasher* hasher) {
  while (!reader.is_complete()) {
    CO_ASSIGN_OR_RETURN(Piece piece, co_await reader.read_piece());
    WriteBuffer buffer =
        WriteBuffer::allocate(std::move(piece.credit), piece.range.end - piece.range.begin);
    co_await RunUnlocked(
        [&] {
          copy_blocks(std::exchange(piece.blocks, {}), piece.range.begin,
                      std::as_writable_bytes(buffer.get_bytes()));
          if (hasher != nullptr) hasher->add_bytes({buffer.storage.get(), buffer.length});
        },
        buffer.length >= kMinBulkBytes);
    CO_RETURN_IF_ERROR(co_await append_buffer(std::move(buffer)));
  }
  co_return {};
}

Task<Status> ObjectWriter::publish_object(const ObjectMetadata& metadata,
                                          const WriteConditions& conditions,
                                          std::function<Task<Status>()> check_path,
                                          std::vector<std::string> directory_path) {
  CO_RETURN_IF_ERROR(co_await wait_for_writes(0));
  const std::string annotation = encode(metadata).bytes;
  FileSystem& file_system = context_->file_system;
  const auto was_path_leased = std::make_shared<bool>(false);
  const Status status = co_await replace_entry(
      file_system, entry_, conditions, [&](EntryCondition condition) -> Task<Status> {
        if (check_path) CO_RETURN_IF_ERROR(co_await check_path());
        condition.directory_path = directory_path;
        co_return co_await file_system.link_file(handle_.get(), entry_.directory, entry_.name,
                                                 annotation, condition, was_path_leased);
      });
  if (!status || !check_path || *was_path_leased) co_return status;
  co_return co_await check_path();
}

}  // namespace mayfly::s3
