#include "frontend/s3/object_reader.h"

#include "base/kernel_version.h"
#include "frontend/s3/key_tree.h"

namespace mayfly::s3 {
namespace {

Error make_change_error() { return {EIO, "the file was changed while it was being read"}; }

/// A writer that has died after a sync changes nothing.
bool has_active_writer(const Attributes& file) {
  return file.has_unsynced_writes ||
         (file.has_unclosed_writes && file.interruption != WriteInterruption::kAfterSync &&
          file.interruption != WriteInterruption::kTerminatedAfterSync);
}

}  // namespace

ObjectReader::ObjectReader(Context& context, Object object)
    : context_(&context), object_(std::move(object)), range_{0, object_.attributes.size} {}

Task<Result<ObjectReader>> ObjectReader::open_object(Context& context, const EntryName& entry) {
  while (true) {
    CO_ASSIGN_OR_RETURN(Object object, co_await find_object(context.file_system, entry,
                                                            &FileSystem::look_up_for_reading));
    ObjectReader reader(context, std::move(object));
    if (entry.name.empty()) co_return reader;
    const Status status = co_await reader.open_file();
    if (status) co_return reader;
    if (status.get_code() != ESTALE) co_return status.get_error();
  }
}

Task<Status> ObjectReader::open_file() {
  FileSystem& file_system = context_->file_system;
  const FileId file = object_.attributes.id;
  CO_ASSIGN_OR_RETURN(const OpenedFile opened, co_await file_system.open_file(file, {}));
  handle_.emplace(*context_, opened.handle);
  if (!object_.attributes.has_writer) co_return {};
  // A process may have closed the file, stored into its mapping and exited.
  if (does_munmap_queue_writebacks())
    CO_RETURN_IF_ERROR(co_await file_system.update_mounts(file, MountAction::kWriteBack));
  // The registration of a writer outlasts its close.
  CO_ASSIGN_OR_RETURN(const Attributes collected, co_await file_system.collect_attributes(file));
  CO_ASSIGN_OR_RETURN(auto current, co_await file_system.get_annotated_attributes(file));
  collected_mtime_ns_ = collected.mtime_ns;
  // The times stay those that HEAD reports.
  const Attributes reported = std::exchange(current.attributes, collected);
  current.attributes.mtime_ns = reported.mtime_ns;
  current.attributes.ctime_ns = reported.ctime_ns;
  object_ = make_object(current);
  select_range({0, object_.attributes.size});
  co_return {};
}

void ObjectReader::select_range(ByteRange range) {
  range_ = range;
  fetch_offset_ = range.begin;
  pending_pieces_.clear();
}

Task<Result<Piece>> ObjectReader::read_piece() {
  // No buffer is held while data is in the archive, which may take any time to deliver it.
  const bool is_importing = object_.attributes.is_importing;
  const size_t max_piece_count = is_importing ? 1 : kMaxPiecesInFlight;
  while (pending_pieces_.size() < max_piece_count && fetch_offset_ < range_.end) {
    const uint64_t begin = fetch_offset_;
    if (is_importing) {
      CO_RETURN_IF_ERROR(co_await context_->file_system.read_file(handle_->get(), begin, 1));
    }
    fetch_offset_ = std::min(begin + context_->get_piece_length(begin), range_.end);
    pending_pieces_.push_back(std::make_shared<PendingPiece>());
    context_->executor.spawn(
        fetch_piece(*context_, handle_->get(), {begin, fetch_offset_}, pending_pieces_.back()));
  }
  const std::shared_ptr<PendingPiece> pending = std::move(pending_pieces_.front());
  pending_pieces_.pop_front();
  while (!pending->result) co_await pending->completed.wait();
  CO_ASSIGN_OR_RETURN(Piece piece, *std::move(pending->result));
  range_.begin = piece.range.end;
  if (is_complete()) CO_RETURN_IF_ERROR(co_await check_unchanged());
  co_return piece;
}

Task<> ObjectReader::fetch_piece(Context& context, FileHandle handle, ByteRange range,
                                 std::shared_ptr<PendingPiece> pending) {
  const uint64_t length = range.get_length();
  // This credit replaces the file system's, for which the mount would wait on a slow client.
  Credit credit = co_await context.buffer_memory.acquire(length);
  if (pending.use_count() == 1) co_return;  // The reader has discarded it.
  Result<ReadResult> read = co_await context.file_system.read_file(handle, range.begin, length);
  if (read && read->length == length) {
    pending->result = Piece{range, std::move(read->blocks), std::move(credit)};
  } else {
    pending->result = read ? make_change_error() : read.get_error();
  }
  pending->completed.notify_all();
}

Task<Status> ObjectReader::check_unchanged() const {
  const Attributes& opened = object_.attributes;
  const auto read_attributes =
      opened.has_writer ? &FileSystem::collect_attributes : &FileSystem::get_attributes;
  CO_ASSIGN_OR_RETURN(const Attributes current,
                      co_await (context_->file_system.*read_attributes)(opened.id));
  const bool has_idle_writer_written =
      opened.has_writer && !has_active_writer(opened) &&
      (has_active_writer(current) || current.sync_count != opened.sync_count);
  // The writes of a dead writer stay unclosed, and can keep `sync_count` from changing.
  const bool has_write_followed_death =
      opened.has_writer && opened.has_dead_writer() && current.mtime_ns != collected_mtime_ns_;
  if (has_idle_writer_written || has_write_followed_death ||
      current.registration_count != opened.registration_count ||
      current.truncate_count != opened.truncate_count) {
    co_return make_change_error();
  }
  co_return {};
}

}  // namespace mayfly::s3
