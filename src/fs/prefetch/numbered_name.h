#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include <absl/container/inlined_vector.h>

namespace mayfly {

/// A file name as decimal numbers and the text between them.
class NumberedName {
 public:
  /// One difference for each number.
  using Step = absl::InlinedVector<int64_t, 4>;

  explicit NumberedName(std::string_view name);

  /// Returns what `add_step` needs to reach `next`, or nothing if their texts differ.
  std::optional<Step> find_step_to(const NumberedName& next) const;

  /// Returns false, and leaves an unspecified name, if a number would leave its range.
  bool add_step(const Step& step);

  /// A number keeps the width that any of these names has padded with zeros.
  void adopt_padding(const NumberedName& other);

  std::string to_string() const;

 private:
  struct Number {
    int64_t value = 0;
    uint32_t text_offset = 0;
    uint32_t min_width = 1;
  };

  std::string text_;  ///< The name without `numbers_`.
  absl::InlinedVector<Number, 4> numbers_;
};

}  // namespace mayfly
