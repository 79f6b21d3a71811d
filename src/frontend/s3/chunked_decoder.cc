#include "frontend/s3/chunked_decoder.h"

#include <cstring>

#include "frontend/s3/text.h"

namespace mayfly::s3 {
namespace {

constexpr size_t kMaxLineLength = 256;
constexpr size_t kMaxTrailerLineCount = 8;

}  // namespace

Result<size_t> ChunkedDecoder::decode_in_place(std::span<char> bytes) {
  size_t data_length = 0;
  for (std::string_view input(bytes.data(), bytes.size()); !input.empty();) {
    if (state_ == State::kData) {
      const std::string_view data = input.substr(0, remaining_bytes_);
      if (verifier_) chunk_hasher_->add_bytes(data);
      std::memmove(&bytes[data_length], data.data(), data.size());
      data_length += data.size();
      input.remove_prefix(data.size());
      remaining_bytes_ -= data.size();
      if (remaining_bytes_ == 0) state_ = State::kDataEnd;
      continue;
    }
    if (input.front() == '\n') {
      RETURN_IF_ERROR(parse_line(trim_characters(line_, "\r")));
      line_.clear();
    } else if (line_.size() < kMaxLineLength) {
      line_ += input.front();
    } else {
      return make_error(kInvalidRequest, "an aws-chunked line exceeds {} bytes", kMaxLineLength);
    }
    input.remove_prefix(1);
  }
  return data_length;
}

Status ChunkedDecoder::parse_line(std::string_view line) {
  if (state_ == State::kChunkHeader) return parse_chunk_header(line);
  if (state_ == State::kDataEnd) {
    if (!line.empty()) return Error{kInvalidRequest, "an aws-chunked chunk exceeds its size"};
    state_ = State::kChunkHeader;
    return verify_chunk();
  }
  if (++trailer_line_count_ > kMaxTrailerLineCount) {
    return make_error(kInvalidRequest, "the trailer exceeds {} lines", kMaxTrailerLineCount);
  }
  if (line.empty()) return {};
  const auto [name, value] = split_pair(line, ':');
  if (value.empty() || !trailers_.emplace(to_lower_case(name), trim_characters(value)).second) {
    return make_error(kInvalidRequest, "unexpected aws-chunked trailer '{}'", line);
  }
  return {};
}

Status ChunkedDecoder::parse_chunk_header(std::string_view line) {
  const auto [size_text, extension] = split_pair(line, ';');
  const std::optional<uint64_t> size = parse_unsigned(size_text, 16);
  if (!size) return make_error(kInvalidRequest, "'{}' is not an aws-chunked size", size_text);
  remaining_bytes_ = *size;
  chunk_signature_ = split_pair(extension, '=').second;
  state_ = size > 0 ? State::kData : State::kTrailer;
  return size > 0 ? Status() : verify_chunk();
}

Status ChunkedDecoder::verify_chunk() {
  if (!verifier_) return {};
  return verifier_->verify_chunk(chunk_hasher_->take_digest(), chunk_signature_);
}

Result<FieldMap> ChunkedDecoder::finish_body() {
  if (state_ != State::kTrailer || !line_.empty()) {
    return Error{kIncompleteBody, "the aws-chunked body lacks its final chunk or line end"};
  }
  const auto signature = trailers_.extract("x-amz-trailer-signature");
  if (verifier_ && !trailers_.empty()) {
    std::string canonical_trailer;
    for (const auto& [name, value] : trailers_) {
      canonical_trailer += fmt::format("{}:{}\n", name, value);
    }
    RETURN_IF_ERROR(
        verifier_->verify_trailer(canonical_trailer, signature ? signature.mapped() : ""));
  }
  return std::move(trailers_);
}

}  // namespace mayfly::s3
