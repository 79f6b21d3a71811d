#include "frontend/s3/call.h"

#include "frontend/s3/body_decoder.h"

namespace mayfly::s3 {
namespace {

/// Holds 10,000 parts with checksums, or 1,000 keys of the greatest length.
constexpr uint64_t kMaxDocumentBytes = 2 * kMiB;
/// The memory of a document's text and records, relative to the text.
constexpr uint64_t kDocumentMemoryFactor = 6;
constexpr size_t kTextIncrement = 16 * kKiB;
constexpr uint64_t kMinBufferLength = kKiB;

/// Fills `output`, unless the body ends, `kBufferHoldTime` passes, or the client pauses for
/// `max_pause_time`. Returns the length.
Task<Result<size_t>> receive_bytes(Call& call, BodyDecoder& decoder, std::span<char> output,
                                   Duration max_pause_time = kBufferHoldTime) {
  const Executor& executor = call.context.executor;
  const TimePoint deadline = executor.get_time() + kBufferHoldTime;
  std::span<char> space = output;
  do {
    Result<size_t> length;
    co_await RunUnlocked([&] { length = decoder.read_bytes(call.connection.get_parser(), space); },
                         space.size() >= kMinBulkBytes);
    CO_RETURN_IF_ERROR(length);
    space = space.subspan(*length);
  } while (!space.empty() && !decoder.is_complete() &&
           co_await call.connection.wait_until_ready(
               Direction::kReceive, std::min(max_pause_time, deadline - executor.get_time())));
  co_return output.size() - space.size();
}

/// Waits for a client that has paused within its body.
Task<Status> wait_for_body(Call& call, const BodyDecoder& decoder) {
  if (decoder.is_complete() ||
      co_await call.connection.wait_until_ready(Direction::kReceive, kReceiveTimeout)) {
    co_return {};
  }
  co_return make_error(kRequestTimeout, "the body paused for {} s", kReceiveTimeout / 1s);
}

}  // namespace

Task<Result<ObjectMetadata>> receive_object(Call& call, ObjectWriter& writer,
                                            std::optional<Algorithm> algorithm) {
  CO_ASSIGN_OR_RETURN(auto decoder, BodyDecoder::create(call.headers, call.verifier, algorithm));
  CO_RETURN_IF_ERROR(co_await call.connection.accept_body());
  CreditPool& pool = call.context.buffer_memory;
  for (uint64_t contended_limit = kMaxIoSize; !decoder.is_complete();) {
    const uint64_t capacity =
        std::min({call.context.get_piece_length(writer.get_size()),
                  call.connection.get_parser().get_remaining_length().value_or(kMaxIoSize),
                  pool.has_waiters() ? contended_limit : kMaxIoSize});
    WriteBuffer buffer = WriteBuffer::allocate(co_await pool.acquire(capacity), capacity);
    const Duration max_pause_time = pool.has_waiters() ? kContendedPauseTime : kBufferHoldTime;
    CO_ASSIGN_OR_RETURN(buffer.length,
                        co_await receive_bytes(call, decoder, buffer.get_bytes(), max_pause_time));
    // Slow clients get small buffers, so that many of them leave space for a fast one.
    contended_limit = std::max(kMinBufferLength, 8 * buffer.length);
    const bool is_full = buffer.length == capacity;
    CO_RETURN_IF_ERROR(co_await writer.append_buffer(std::move(buffer)));
    if (!is_full) CO_RETURN_IF_ERROR(co_await wait_for_body(call, decoder));
  }
  co_return decoder.get_metadata();
}

Task<Result<std::string>> receive_text(Call& call, const FieldMap& headers, size_t max_length) {
  CO_ASSIGN_OR_RETURN(auto decoder, BodyDecoder::create(headers, call.verifier));
  CO_RETURN_IF_ERROR(co_await call.connection.accept_body());
  std::string text;
  while (!decoder.is_complete()) {
    const size_t offset = text.size();
    text.resize(offset + kTextIncrement);
    if (offset == 0) {
      call.document_charge.set_bytes(text.capacity());
    } else if (!call.document_charge.try_set_bytes(text.capacity())) {
      co_return make_error(kSlowDown, "the node has no memory for a body of more than {} bytes",
                           offset);
    }
    CO_ASSIGN_OR_RETURN(const size_t length,
                        co_await receive_bytes(call, decoder, std::span(text).subspan(offset)));
    text.resize(offset + length);
    if (text.size() > max_length) {
      co_return make_error(kMaxMessageLengthExceeded, "the body exceeds {} bytes", max_length);
    }
    if (length < kTextIncrement) CO_RETURN_IF_ERROR(co_await wait_for_body(call, decoder));
  }
  co_return text;
}

Task<Status> receive_document(Call& call, const XmlSchema& schema) {
  FieldMap headers = call.headers;
  // The checksum of CompleteMultipartUpload is that of the object, not of the document.
  if (call.target.parameters.contains("uploadId")) {
    std::erase_if(headers, [](auto& field) { return field.first.starts_with("x-amz-checksum-"); });
  }
  CO_ASSIGN_OR_RETURN(const std::string text,
                      co_await receive_text(call, headers, kMaxDocumentBytes));
  call.document_credit =
      co_await call.context.document_memory.acquire(text.size() * kDocumentMemoryFactor);
  Result<XmlRecords> records;
  co_await RunUnlocked([&] { records = parse_xml_records(text, schema); },
                       text.size() >= kMinBulkBytes);
  CO_ASSIGN_OR_RETURN(call.document, std::move(records));
  co_return {};
}

void hold_response(Call& call, const Response& response) {
  call.document = {};
  const uint64_t bytes = 2 * response.document.size();  // Sending it makes a copy.
  if (call.document_charge.try_set_bytes(bytes)) call.document_credit = {};
  call.document_charge.set_bytes(bytes);
}

}  // namespace mayfly::s3
