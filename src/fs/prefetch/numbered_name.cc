#include "fs/prefetch/numbered_name.h"

#include <algorithm>
#include <charconv>

#include <fmt/format.h>

namespace mayfly {
namespace {

constexpr std::string_view kDigits = "0123456789";
/// A longer run of digits is several numbers, so that no sum overflows.
constexpr size_t kMaxDigitCount = 18;
constexpr int64_t kMaxValue = 999'999'999'999'999'999;

}  // namespace

NumberedName::NumberedName(std::string_view name) {
  while (!name.empty()) {
    const size_t text_length = std::min(name.find_first_of(kDigits), name.size());
    text_ += name.substr(0, text_length);
    name.remove_prefix(text_length);
    if (name.empty()) return;
    const size_t run_length = std::min(name.find_first_not_of(kDigits), name.size());
    const size_t width = (run_length - 1) % kMaxDigitCount + 1;
    Number number{.text_offset = static_cast<uint32_t>(text_.size())};
    std::from_chars(name.begin(), name.begin() + width, number.value);
    if (name[0] == '0') number.min_width = static_cast<uint32_t>(width);
    numbers_.push_back(number);
    name.remove_prefix(width);
  }
}

std::optional<NumberedName::Step> NumberedName::find_step_to(const NumberedName& next) const {
  if (text_ != next.text_ ||
      !std::ranges::equal(numbers_, next.numbers_, {}, &Number::text_offset, &Number::text_offset))
    return std::nullopt;
  Step step;
  for (size_t index = 0; index < numbers_.size(); ++index)
    step.push_back(next.numbers_[index].value - numbers_[index].value);
  return step;
}

bool NumberedName::add_step(const Step& step) {
  for (size_t index = 0; index < numbers_.size(); ++index) {
    const int64_t value = numbers_[index].value + step[index];
    if (value < 0 || value > kMaxValue) return false;
    numbers_[index].value = value;
  }
  return true;
}

void NumberedName::adopt_padding(const NumberedName& other) {
  if (!find_step_to(other)) return;
  for (size_t index = 0; index < numbers_.size(); ++index) {
    uint32_t& width = numbers_[index].min_width;
    width = std::max(width, other.numbers_[index].min_width);
  }
}

std::string NumberedName::to_string() const {
  std::string name;
  size_t text_offset = 0;
  for (const Number& number : numbers_) {
    name.append(text_, text_offset, number.text_offset - text_offset);
    text_offset = number.text_offset;
    fmt::format_to(std::back_inserter(name), "{:0{}}", number.value, number.min_width);
  }
  return name.append(text_, text_offset);
}

}  // namespace mayfly
