#include "s3/object_reader.h"

#include "s3/key_tree.h"

namespace mayfly::s3 {
namespace {

Error make_change_error() { return {EIO, "the file was changed while it was being read"}; }

}  // namespace

ObjectReader::ObjectReader(Context& context, Object object)
    : context_(&context), object_(std::move(object)), range_{0, object_.attributes.size} {}

Task<Result<ObjectReader>> ObjectReader::open_object(Context& context, const EntryName& entry) {
  while (true) {
    CO_ASSIGN_OR_RETURN(Object object, co_await find_object(context.file_system, entry,
                                                            &FileSystem::look_up_for_reading));
    ObjectReader reader(context, std::move(object));
    if (reader.is_complete()) co_return reader;
    const auto opened = co_await context.file_system.open_file(reader.object_.attributes.id, {});
    if (opened.get_code() == ESTALE) continue;
    CO_RETURN_IF_ERROR(opened);
    reader.handle_.emplace(context, opened->handle);
    co_return reader;
  }
}

void ObjectReader::select_range(ByteRange range) {
  range_ = range;
  fetch_offset_ = range.begin;
  pending_pieces_.clear();
}

Task<Result<Piece>> ObjectReader::read_piece() {
  while (pending_pieces_.size() < kMaxPiecesInFlight && fetch_offset_ < range_.end) {
    const uint64_t begin = fetch_offset_;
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
  if (opened.has_writer) co_return {};
  CO_ASSIGN_OR_RETURN(const Attributes current,
                      co_await context_->file_system.get_attributes(opened.id));
  if (current.has_writer || current.ctime_ns != opened.ctime_ns) co_return make_change_error();
  co_return {};
}

}  // namespace mayfly::s3
