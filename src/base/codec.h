#pragma once

// The binary encoding of wire messages and records. A message is a plain aggregate, and its
// declaration is its schema: fields are encoded in order, without tags.
//
//   unsigned integer, bool, enum   LEB128            string, vector   count, then the elements
//   signed integer                 zigzag LEB128     optional         bool, then the value
//   variant                        index, then value Buffer           the next payload buffer
//
// An aggregate with a method `bool is_valid() const` is rejected by the decoder if that is false.

#include <cstdint>
#include <limits>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>
#include <variant>
#include <vector>

#include <boost/mp11/algorithm.hpp>
#include <boost/pfr/core.hpp>

#include "base/buffer.h"
#include "base/result.h"

namespace mayfly {

/// An encoded value. Bulk data stays in `payload` and is never copied into `bytes`.
struct Encoded {
  std::string bytes;
  std::vector<Buffer> payload;
};

/// Appends values to an `Encoded`.
class Encoder {
 public:
  explicit Encoder(Encoded& output) : output_(output) {}

  template <typename T>
  void write(const T& value) {
    if constexpr (std::is_enum_v<T>) {
      write(static_cast<std::underlying_type_t<T>>(value));
    } else if constexpr (std::is_unsigned_v<T>) {
      write_varint(value);
    } else if constexpr (std::is_integral_v<T>) {
      write_varint((static_cast<uint64_t>(value) << 1) ^ (value < 0 ? ~uint64_t{0} : 0));
    } else {
      boost::pfr::for_each_field(value, [&](const auto& field) { this->write(field); });
    }
  }

  void write(const std::string& value) {
    write_varint(value.size());
    output_.bytes += value;
  }

  void write(const Buffer& value) { output_.payload.push_back(value); }

  template <typename T>
  void write(const std::vector<T>& values) {
    write_varint(values.size());
    for (const T& value : values) write(value);
  }

  template <typename T>
  void write(const std::optional<T>& value) {
    write(value.has_value());
    if (value) write(*value);
  }

  template <typename... T>
  void write(const std::variant<T...>& value) {
    write_varint(value.index());
    std::visit([&](const auto& alternative) { this->write(alternative); }, value);
  }

  template <typename T>
  void write(const Result<T>& value) {
    write(value.is_ok());
    value ? write(*value) : write(value.get_error());
  }

 private:
  void write_varint(uint64_t value);

  Encoded& output_;
};

/// Reads values from untrusted input. After the first malformed value it reads only zeros.
class Decoder {
 public:
  /// Moves buffers out of `payload` as it reads them. Both arguments must outlive the decoder.
  explicit Decoder(std::string_view bytes, std::span<Buffer> payload = {})
      : bytes_(bytes), payload_(payload) {}

  template <typename T>
  void read(T& value) {
    if constexpr (std::is_enum_v<T>) {
      value = static_cast<T>(read_value<std::underlying_type_t<T>>());
    } else if constexpr (std::is_unsigned_v<T>) {
      value = static_cast<T>(read_varint(std::numeric_limits<T>::max()));
    } else if constexpr (std::is_integral_v<T>) {
      const uint64_t zigzag = read_value<std::make_unsigned_t<T>>();
      value = static_cast<T>((zigzag >> 1) ^ (0 - (zigzag & 1)));
    } else {
      boost::pfr::for_each_field(value, [&](auto& field) { this->read(field); });
      if constexpr (requires { value.is_valid(); }) has_failed_ = has_failed_ || !value.is_valid();
    }
  }

  void read(std::string& value);
  void read(Buffer& value);

  template <typename T>
  void read(std::vector<T>& values) {
    const uint64_t count = read_varint(bytes_.size() + payload_.size());
    values.clear();
    values.reserve(std::min(count, kMaxReservedElements));
    while (values.size() < count && !has_failed_) values.push_back(read_value<T>());
  }

  template <typename T>
  void read(std::optional<T>& value) {
    value.reset();
    if (read_value<bool>()) value = read_value<T>();
  }

  template <typename... T>
  void read(std::variant<T...>& value) {
    boost::mp11::mp_with_index<sizeof...(T)>(read_varint(sizeof...(T) - 1), [&](auto index) {
      this->read(value.template emplace<index>());
    });
  }

  template <typename T>
  void read(Result<T>& value) {
    value = read_value<bool>() ? Result<T>(read_value<T>()) : Result<T>(read_value<Error>());
  }

  template <typename T>
  T read_value() {
    T value{};
    read(value);
    return value;
  }

  /// Reads the last value. Returns EBADMSG if any value was malformed or input remains.
  template <typename T>
  Result<T> read_last() {
    T value = read_value<T>();
    if (has_failed_ || !bytes_.empty() || !payload_.empty()) return Error{EBADMSG};
    return value;
  }

  bool has_failed() const { return has_failed_; }
  size_t get_remaining_size() const { return bytes_.size(); }

 private:
  static constexpr uint64_t kMaxReservedElements = 256;

  uint64_t read_varint(uint64_t maximum);

  std::string_view bytes_;
  std::span<Buffer> payload_;
  bool has_failed_ = false;
};

/// Encodes `values` one after another.
template <typename... T>
Encoded encode(const T&... values) {
  Encoded output;
  (Encoder(output).write(values), ...);
  return output;
}

/// Decodes a value that fills its input exactly, or returns EBADMSG.
template <typename T>
Result<T> decode(std::string_view bytes) {
  return Decoder(bytes).read_last<T>();
}

template <typename T>
Result<T> decode(Encoded input) {
  return Decoder(input.bytes, input.payload).read_last<T>();
}

}  // namespace mayfly
