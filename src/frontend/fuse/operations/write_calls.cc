#include "frontend/fuse/operations/write_calls.h"

#include <sys/uio.h>

#include <algorithm>

namespace mayfly {
namespace {

/// Returns whether a file with `attributes` may have another size than `offset`.
bool is_size_uncertain(const Attributes& attributes, uint64_t offset) {
  return attributes.has_several_writers || attributes.size != offset;
}

Error make_interleaving_error(FileId file) {
  return make_error(EIO, "another node has written into an append to file {}", file);
}

}  // namespace

void WriteCalls::add_handle(KernelFile file, uint64_t size, bool is_emptied) {
  if (!is_emptied && !file.is_writable) return;
  const std::shared_ptr<KernelSize> kernel_size = sizes_.get_size(file.id);
  if (is_emptied) {
    KernelSizes::Change(sizes_, file.id).confirm_size(0);
    kernel_size->emptying_handles.insert(file.handle);
    ++kernel_size->emptying_count;
  }
  if (!file.is_writable) return;
  if (handle_counts_[file.id]++ == 0) {
    // While a file is closed, the kernel takes its size from any reply.
    kernel_size->minimum = 0;
    kernel_size->expected = is_emptied ? 0 : size;
    kernel_size->is_confirmed = is_emptied;
  }
  handles_[file.handle] = {kernel_size, kernel_size->serial};
}

void WriteCalls::remove_handle(KernelFile file) {
  if (handle_counts_.contains(file.id))
    sizes_.get_size(file.id)->emptying_handles.erase(file.handle);
  if (handles_.erase(file.handle) == 0 || --handle_counts_.at(file.id) > 0) return;
  handle_counts_.erase(file.id);
  sizes_.get_size(file.id)->append.reset();
  turns_.end_call(file.id);
}

auto WriteCalls::store_request(Request request, WriteAttempt& attempt,
                               bool allows_direct_short_count) -> Task<Result<StoredRange>> {
  Handle& handle = handles_.at(request.file.handle);
  KernelSize& size = *handle.size;
  size.emptying_handles.erase(request.file.handle);
  Write write{request, attempt, handle, handle.run, size.expected};
  if (write.run && (write.run->thread != attempt.thread || write.run->range.end != request.offset))
    write.run.reset();
  const uint64_t serial = size.serial;
  const Result<StoredRange> stored = co_await place_and_store(write, allows_direct_short_count);
  const uint64_t end = request.offset + request.bytes.size();
  handle.remainder = {};
  if (stored && stored->length == request.bytes.size()) {
    size.append.reset();
    if (turns_.has_turn(request.file.id)) {
      // Once the kernel's size cannot show the return of the call, the inode lock must.
      size.append = {.end = end, .on_end_announced = [this, id = request.file.id] {
                       turns_.request_call_end(id);
                     }};
      size.append->record_announcement(size.expected);
    }
    size.raise_minimum(end);
    size.expected = std::max(size.expected, end);
    handle.run = {attempt.thread,
                  {write.run ? write.run->range.begin : request.offset, end},
                  attempt.is_append,
                  stored->offset + stored->length,
                  write.expected_size < end ? std::optional(serial) : std::nullopt};
    if (write.remainder.length > stored->length)
      handle.remainder = {write.remainder.system_call, write.remainder.length - stored->length};
    co_return stored;
  }
  // After `fuse_direct_IO` has failed, the size lacks the earlier requests too.
  size.minimum = 0;
  handle.run.reset();
  if (co_await inspect_call(write) && write.call) {
    attempt.call_length = write.call->length;
    const Result<std::optional<uint64_t>> index = co_await find_index(write, attempt.is_append);
    attempt.starts_call = index && *index == 0U;
  }
  co_return stored;
}

auto WriteCalls::place_and_store(Write& write, bool allows_direct_short_count)
    -> Task<Result<StoredRange>> {
  using enum PageCache::Zeroing;
  WriteAttempt& attempt = write.attempt;
  const KernelFile file = write.file;
  attempt.is_append = write.is_append();
  const PageCache::Zeroing zeroing = page_cache_.find_zeroing(file, write.offset, write.bytes);
  CO_RETURN_IF_ERROR(attempt.refusal);
  // The base of a page has the bytes that the kernel has sent.
  std::vector<std::byte> received;
  if (zeroing != kNone) {
    received.assign(write.bytes.begin(), write.bytes.end());
    CO_RETURN_IF_ERROR(co_await inspect_call(write));
    const bool is_append =
        write.call && write.call->flags != 0 ? write.call->flags == RWF_APPEND : write.is_append();
    CO_ASSIGN_OR_RETURN(const std::optional<uint64_t> index, co_await find_index(write, is_append));
    Result<bool> is_restored = false;
    if (index) is_restored = co_await verify_bytes(write, *index, /*restores_zeros=*/true);
    CO_RETURN_IF_ERROR(is_restored);
    if (zeroing == kLikely && !*is_restored) co_return Error{EINTR};
  }
  CO_ASSIGN_OR_RETURN(Placement placement, co_await select_placement(write));
  while (true) {
    attempt.is_append = placement == Placement::kAppend;
    CO_ASSIGN_OR_RETURN(
        MappedPages::Transfer transfer,
        co_await page_cache_.begin_write(file, write.offset,
                                         received.empty() ? write.bytes : std::span(received),
                                         /*may_be_zeroed=*/!received.empty()));
    attempt.may_have_stored = true;
    if (attempt.is_append) co_return co_await append_request(write, allows_direct_short_count);
    const Status status =
        co_await (placement == Placement::kHole
                      ? file_system_.write_file_if(file.handle, write.offset, write.bytes, {})
                      : file_system_.write_file(file.handle, write.offset, write.bytes));
    if (status) co_return StoredRange{write.offset, write.bytes.size()};
    const bool is_refused = status.get_code() == ECANCELED || status.get_code() == EALREADY;
    if (placement != Placement::kHole || !is_refused) co_return status.get_error();
    attempt.may_have_stored = status.get_code() == EALREADY;
    transfer.credit = {};  // An inspection can wait for a page fault.
    CO_ASSIGN_OR_RETURN(placement, co_await resolve_refusal(write, attempt.may_have_stored));
  }
}

auto WriteCalls::select_placement(Write& write) -> Task<Result<Placement>> {
  Handle& handle = write.handle;
  if (write.mode != AppendMode::kDefault)
    co_return write.is_append() ? Placement::kAppend : Placement::kOverwrite;
  if (const Remainder remainder = handle.remainder; write.run && remainder.length > 0) {
    // The kernel can end a call early, and the thread's next one then continues at that offset.
    CO_RETURN_IF_ERROR(co_await inspect_call(write));
    if (write.call && write.call->system_call == remainder.system_call) {
      write.remainder = remainder;
      co_return write.run->is_append ? Placement::kAppend : Placement::kOverwrite;
    }
  }
  if (write.is_append()) co_return co_await select_append_placement(write);
  if (write.offset < handle.size->minimum) co_return Placement::kOverwrite;
  // Write-behind cannot wait for a refusal.
  const bool has_write_behind = file_system_.has_write_behind();
  if ((handle.has_used_append_flag || has_write_behind) && !handle.is_hidden) {
    CO_RETURN_IF_ERROR(co_await inspect_flags(write));
    if (write.call && write.call->flags == RWF_APPEND) co_return co_await apply_append_flag(write);
  }
  if (has_write_behind) co_return Placement::kOverwrite;
  if (write.offset > write.expected_size) co_return Placement::kHole;
  if (write.offset < write.expected_size) {
    CO_ASSIGN_OR_RETURN(const uint64_t size, co_await measure_size(write));
    if (write.is_size_exact && write.offset < size) co_return Placement::kOverwrite;
  }
  co_return co_await select_placement_at_size(write);
}

/// Places a request without O_APPEND that may be at the kernel's size.
auto WriteCalls::select_placement_at_size(Write& write) -> Task<Result<Placement>> {
  // This is a request only after another node has opened or changed the file.
  CO_ASSIGN_OR_RETURN(Attributes attributes,
                      co_await file_system_.get_attributes_for_opening(write.file.id));
  if (!is_size_uncertain(attributes, write.offset)) co_return Placement::kHole;
  CO_RETURN_IF_ERROR(co_await inspect_flags(write));
  if (write.call && write.call->flags == RWF_APPEND) co_return co_await apply_append_flag(write);
  if (attributes.size > write.offset + write.bytes.size() && !attributes.has_several_writers)
    co_await raise_size(write.handle, attributes);
  if (write.has_no_flags || write.call || attributes.size >= write.offset)
    co_return Placement::kHole;
  // After another node's truncate, a hidden RWF_APPEND would leave a hole.
  CO_ASSIGN_OR_RETURN(attributes, co_await file_system_.measure_attributes(write.file.id));
  CO_ASSIGN_OR_RETURN(const uint64_t size, co_await measure_size(write));
  if (attributes.size >= write.offset || (write.is_size_exact && size != write.offset))
    co_return Placement::kHole;
  co_return co_await request_repetition(attributes);
}

auto WriteCalls::select_append_placement(Write& write) -> Task<Result<Placement>> {
  bool is_at_size = write.offset == write.expected_size || (write.run && write.run->is_append);
  if (!is_at_size) {
    CO_ASSIGN_OR_RETURN(const uint64_t size, co_await measure_size(write));
    is_at_size = write.offset == size;
  }
  if (is_at_size) {
    if (!is_no_append_flag_supported()) co_return Placement::kAppend;
    CO_ASSIGN_OR_RETURN(const Attributes attributes,
                        co_await file_system_.get_attributes_for_opening(write.file.id));
    if (is_size_uncertain(attributes, write.offset))
      CO_RETURN_IF_ERROR(co_await inspect_flags(write));
    if (!write.call) co_return Placement::kAppend;
  }
  CO_RETURN_IF_ERROR(co_await inspect_call(write));
  if (!write.call) {
    // Kernels before 6.9 give this error for RWF_NOAPPEND.
    if (write.is_size_exact) co_return Error{EOPNOTSUPP};
    co_return Placement::kAppend;
  }
  if (write.call->flags != kNoAppendFlag || write.offset < write.call->offset)
    co_return Placement::kAppend;
  const uint64_t index = write.offset - write.call->offset;
  CO_ASSIGN_OR_RETURN(const bool is_verified, co_await verify_bytes(write, index, false));
  if (!is_verified) co_return Placement::kAppend;
  write.remainder = {write.call->system_call, write.call->length - index};
  co_return Placement::kOverwrite;
}

/// Decides a request whose range is no hole.
auto WriteCalls::resolve_refusal(Write& write, bool may_have_stored) -> Task<Result<Placement>> {
  CO_ASSIGN_OR_RETURN(const uint64_t size, co_await measure_size(write));
  const uint64_t run_begin = write.run ? write.run->range.begin : write.offset;
  const bool may_start_at_size = run_begin <= size && size <= write.offset;
  if (write.is_size_exact && !may_start_at_size) co_return Placement::kOverwrite;
  CO_RETURN_IF_ERROR(co_await inspect_call(write));
  if (!write.call) {
    if (may_start_at_size || write.offset == write.expected_size)
      co_return co_await refuse_hidden_call(write);
    co_return Placement::kOverwrite;
  }
  if (write.call->flags != RWF_APPEND) {
    write.handle.size_serial = write.handle.size->serial;
    co_return Placement::kOverwrite;
  }
  if (!may_have_stored) co_return co_await apply_append_flag(write);
  write.handle.has_used_append_flag = write.attempt.is_append = true;
  co_return make_interleaving_error(write.file.id);
}

auto WriteCalls::refuse_hidden_call(Write& write) -> Task<Result<Placement>> {
  CO_ASSIGN_OR_RETURN(Attributes attributes,
                      co_await file_system_.measure_attributes(write.file.id));
  if (attributes.size <= write.offset) {
    // The bytes are those of a write in flight.
    CO_ASSIGN_OR_RETURN(attributes, co_await file_system_.collect_attributes(write.file.id));
  }
  if (attributes.size <= write.offset) co_return Placement::kOverwrite;
  co_return co_await request_repetition(attributes);
}

/// A repetition of the call finds the file's size in the kernel, so it is right with any flags.
Task<Error> WriteCalls::request_repetition(const Attributes& attributes) {
  page_cache_.mark_outdated(attributes.id);
  (co_await CurrentExecutor()).spawn(page_cache_.revalidate_with_inode_lock(attributes));
  co_return Error{EINTR};
}

/// Otherwise each sequential write into a hole would be at the kernel's size, and be inspected.
Task<> WriteCalls::raise_size(Handle& handle, const Attributes& attributes) {
  if (std::exchange(handle.raised_size, attributes.size) != attributes.size)
    (co_await CurrentExecutor()).spawn(page_cache_.revalidate_with_inode_lock(attributes));
}

/// Places a request of a thread that is in a call with RWF_APPEND.
auto WriteCalls::apply_append_flag(Write& write) -> Task<Result<Placement>> {
  // From then on, the first request of each such call is inspected.
  const bool was_inspected =
      std::exchange(write.handle.has_used_append_flag, true) && !write.handle.is_hidden;
  CO_ASSIGN_OR_RETURN(const std::optional<uint64_t> index, co_await find_index(write, true));
  if (index != 0U && !was_inspected) {
    write.attempt.is_append = true;
    co_return make_interleaving_error(write.file.id);
  }
  CO_ASSIGN_OR_RETURN(const bool is_verified, co_await verify_bytes(write, 0, false));
  // It is an asynchronous request of the same thread, or the buffer has changed.
  if (!is_verified) {
    write.call.reset();
    co_return Placement::kHole;
  }
  write.remainder = {write.call->system_call, write.call->length};
  co_return Placement::kAppend;
}

/// Returns the prefix of the bytes that a full store has accepted, unless it is empty.
auto WriteCalls::append_request(Write& write, bool allows_direct_short_count)
    -> Task<Result<StoredRange>> {
  const bool had_turn = write.run && write.run->is_append && turns_.has_turn(write.file.id);
  std::optional<ByteRange> prefix;
  Result<uint64_t> offset = co_await turns_.append_bytes(write.file, write.bytes, &prefix, false);
  // A full store refuses an atomic append as a whole, which it can do only at its first request.
  if (offset.get_code() == ENOSPC && prefix && prefix->get_length() == 0 &&
      co_await continues_atomic_append(write)) {
    prefix.reset();
    offset = co_await turns_.append_bytes(write.file, write.bytes, &prefix, true);
  }
  if (offset) CO_RETURN_IF_ERROR(co_await check_append_offset(write, *offset, had_turn));
  // The sync that follows can wait for a page of a node that waits for the turn.
  if ((write.open_flags & O_DSYNC) != 0 && turns_.has_turn(write.file.id) &&
      co_await inspect_call(write) && write.call && write.call->length == write.bytes.size()) {
    turns_.end_call(write.file.id);
  }
  if (offset) co_return StoredRange{*offset, write.bytes.size()};
  write.attempt.may_have_stored = !prefix || prefix->get_length() > 0;
  if (!prefix || prefix->get_length() == 0) co_return offset.get_error();
  // `fuse_direct_IO` would turn a short count into EIO.
  if ((write.open_flags & O_DIRECT) != 0 &&
      !(allows_direct_short_count && co_await inspect_call(write) && write.call)) {
    co_return offset.get_error();
  }
  co_return StoredRange{prefix->begin, prefix->get_length()};
}

/// Fails if the request's call does not allow the `offset` at which it has been appended.
Task<Status> WriteCalls::check_append_offset(Write& write, uint64_t offset, bool had_turn) {
  // A higher offset follows an eviction or another node's extension, and a lower one a truncate.
  if (had_turn && offset != write.run->stored_end) {
    CO_ASSIGN_OR_RETURN(const bool may_be_torn, co_await may_continue_call(write));
    if (may_be_torn) co_return make_interleaving_error(write.file.id);
  }
  if (offset == write.offset || write.mode != AppendMode::kDefault ||
      !is_no_append_flag_supported())
    co_return {};
  // Another node has changed the size since `select_append_placement`, unless that has inspected.
  if (write.is_inspected) co_return {};
  CO_RETURN_IF_ERROR(co_await inspect_flags(write));
  if (!write.call || write.call->flags != kNoAppendFlag) co_return {};
  co_return make_error(EIO, "another node has resized file {} during a write with RWF_NOAPPEND",
                       write.file.id);
}

/// Returns whether an appending request may be a later one of a call that must not be interleaved.
Task<Result<bool>> WriteCalls::may_continue_call(Write& write) {
  CO_RETURN_IF_ERROR(co_await inspect_call(write));
  if (write.call) {
    if (write.call->length == write.bytes.size() || write.call->length > kMaxIoSize)
      co_return false;
    CO_ASSIGN_OR_RETURN(const bool has_first_bytes, co_await verify_bytes(write, 0, false));
    if (!has_first_bytes) co_return true;
  }
  CO_ASSIGN_OR_RETURN(const uint64_t size, co_await measure_size(write));
  std::optional<OpenAppend>& previous = write.handle.size->append;
  // A request of another handle or offset has followed the previous one, whose call has returned.
  if (!previous || previous->end != write.offset) co_return false;
  previous->record_kernel_size(size);
  co_return !previous->has_returned;
}

Task<bool> WriteCalls::continues_atomic_append(Write& write) {
  if (!write.run || !write.run->is_append) co_return false;
  const Result<uint64_t> size = co_await measure_size(write);
  if (!size || *size >= write.offset || !co_await inspect_call(write)) co_return false;
  const uint64_t minimum_length = write.offset + write.bytes.size() - *size;
  co_return (write.call ? write.call->length : minimum_length) <= kMaxIoSize;
}

Task<Result<uint64_t>> WriteCalls::measure_size(Write& write) {
  KernelSize& size = *write.handle.size;
  const uint64_t serial = size.serial;
  const bool is_emptying = !size.emptying_handles.empty();
  CO_ASSIGN_OR_RETURN(const KernelAttributes kernel,
                      co_await descriptors_.get_attributes(write.file.id));
  if (size.is_unchanged_since(serial)) {
    size.minimum = 0;
    if (!is_emptying) size.raise_minimum(kernel.size);
    size.expected = kernel.size;
    size.is_confirmed = true;
  }
  write.is_size_exact = size.is_unchanged_since(write.handle.size_serial);
  co_return kernel.size;
}

/// As `inspect_call`, but cheaper for a call without flags, for which it leaves `write.call` empty.
Task<Status> WriteCalls::inspect_flags(Write& write) {
  if (write.is_inspected || write.has_no_flags) co_return {};
  std::optional<int> flags;
  if (write.attempt.thread != 0) {
    CO_ASSIGN_OR_RETURN(flags, co_await find_write_flags(inspector_, write.attempt.thread));
  }
  if (flags && *flags != 0) co_return co_await inspect_call(write);
  write.has_no_flags = flags.has_value();
  if (!flags) write.is_inspected = write.handle.is_hidden = true;
  co_return {};
}

Task<Status> WriteCalls::inspect_call(Write& write) {
  if (std::exchange(write.is_inspected, true)) co_return {};
  if (write.attempt.thread != 0) {
    CO_ASSIGN_OR_RETURN(write.call,
                        co_await find_write_call(inspector_, write.attempt.thread, write.file.id));
  }
  write.handle.is_hidden |= !write.call;
  co_return {};
}

/// Returns the index of the request's first byte in `write.call`, if that is known.
Task<Result<std::optional<uint64_t>>> WriteCalls::find_index(Write& write, bool is_append) {
  if (!write.call || (!is_append && write.offset < write.call->offset)) co_return std::nullopt;
  if (!is_append) co_return std::optional(write.offset - write.call->offset);
  if (!write.run || write.call->length == write.bytes.size()) co_return std::optional<uint64_t>(0);
  CO_ASSIGN_OR_RETURN(const uint64_t size, co_await measure_size(write));
  // The kernel raises its size only at the end of a call, and splits a cached one at pages.
  if (size < write.offset && size >= write.run->range.begin)
    co_return std::optional(write.offset - size);
  // Unless the server has changed the size, only the return of a call can have raised it.
  const std::optional<uint64_t> serial = write.run->extension_serial;
  const bool has_returned = serial && write.handle.size->is_unchanged_since(*serial);
  const bool is_first = (size == write.offset && (write.is_size_exact || has_returned)) ||
                        (!write.file.is_direct && write.offset % get_page_size() != 0);
  co_return is_first ? std::optional<uint64_t>(0) : std::nullopt;
}

/// Returns whether the request has the bytes of `write.call` from `index` on. It may instead be an
/// asynchronous one of the same thread.
Task<Result<bool>> WriteCalls::verify_bytes(Write& write, uint64_t index, bool restores_zeros) {
  CO_ASSIGN_OR_RETURN(const std::vector<std::byte> bytes,
                      co_await read_call_bytes(inspector_, write.attempt.thread, *write.call, index,
                                               write.bytes.size()));
  const auto does_match = [&](std::byte received, std::byte original) {
    return received == original || (restores_zeros && received == std::byte{0});
  };
  if (!std::ranges::equal(write.bytes, bytes, does_match)) co_return false;
  std::ranges::copy(bytes, write.bytes.begin());
  co_return true;
}

}  // namespace mayfly
