#include "client/mount_list.h"

#include <sys/sysmacros.h>
#include <unistd.h>

#include <charconv>
#include <utility>

#include "ipc/path_components.h"

namespace mayfly::client {
namespace {

using ipc::take_token;

unsigned parse_number(std::string_view text, int base = 10) {
  unsigned number = 0;
  std::from_chars(text.data(), text.data() + text.size(), number, base);
  return number;
}

}  // namespace

void MountList::read_file(int descriptor) {
  size_t line_length = 0;
  for (ssize_t count = 0; (count = ::read(descriptor, input_.data(), input_.size())) > 0;) {
    for (const char character : std::span(input_).first(count)) {
      if (character == '\n') {
        parse_line({line_.data(), std::exchange(line_length, 0)});
      } else if (line_length < line_.size()) {
        line_[line_length++] = character;
      }
    }
  }
}

// The format is "ID PARENT_ID MAJOR:MINOR ROOT DIRECTORY OPTIONS [TAG]... - TYPE SOURCE OPTIONS".
void MountList::parse_line(std::string_view line) {
  const unsigned id = parse_number(take_token(line, ' '));
  const unsigned parent_id = parse_number(take_token(line, ' '));
  entry_count_ -=
      std::ranges::remove(std::span(entries_).first(entry_count_), parent_id, &MountEntry::id)
          .size();

  std::string_view device = take_token(line, ' ');
  const std::string_view root = take_token(line, ' ');
  const std::string_view directory = take_token(line, ' ');
  constexpr std::string_view kTypeField = " - fuse.mayfly ";
  const size_t type_offset = line.find(kTypeField);
  if (type_offset == std::string_view::npos || root != "/") return;
  line.remove_prefix(type_offset + kTypeField.size());
  const std::string_view source = take_token(line, ' ');
  if (entry_count_ == entries_.size() ||
      text_size_ + directory.size() + source.size() > text_.size()) {
    return;
  }
  const unsigned major_number = parse_number(take_token(device, ':'));
  entries_[entry_count_++] = {id, makedev(major_number, parse_number(take_token(device, ':'))),
                              store_field(directory), store_field(source)};
}

std::string_view MountList::store_field(std::string_view field) {
  constexpr size_t kEscapeLength = 4;
  const size_t start = text_size_;
  while (!field.empty()) {
    const bool is_escape = field.front() == '\\' && field.size() >= kEscapeLength;
    text_[text_size_++] =
        is_escape ? static_cast<char>(parse_number({&field[1], kEscapeLength - 1}, 8)) : field[0];
    field.remove_prefix(is_escape ? kEscapeLength : 1);
  }
  return {text_.data() + start, text_size_ - start};
}

}  // namespace mayfly::client
