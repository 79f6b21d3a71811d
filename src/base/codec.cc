#include "base/codec.h"

namespace mayfly {

void Encoder::write_varint(uint64_t value) {
  for (; value >= 0x80; value >>= 7) output_.bytes.push_back(static_cast<char>(value | 0x80));
  output_.bytes.push_back(static_cast<char>(value));
}

uint64_t Decoder::read_varint(uint64_t maximum) {
  uint64_t value = 0;
  for (int shift = 0; shift < 64 && !bytes_.empty() && !has_failed_; shift += 7) {
    const auto byte = static_cast<uint8_t>(bytes_.front());
    bytes_.remove_prefix(1);
    value |= uint64_t{byte & 0x7fU} << shift;
    if (value > maximum || (shift == 63 && byte > 1)) break;
    if (byte < 0x80) return value;
  }
  has_failed_ = true;
  return 0;
}

void Decoder::read(std::string& value) {
  const uint64_t size = read_varint(bytes_.size());
  value = bytes_.substr(0, size);
  bytes_.remove_prefix(value.size());
  if (value.size() != size) has_failed_ = true;
}

void Decoder::read(Buffer& value) {
  if (payload_.empty()) {
    has_failed_ = true;
    return;
  }
  value = std::move(payload_.front());
  payload_ = payload_.subspan(1);
}

}  // namespace mayfly
