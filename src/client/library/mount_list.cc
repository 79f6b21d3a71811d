#include "client/library/mount_list.h"

#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <utility>

namespace mayfly::client {
namespace {

/// Removes the first token of `text`, with the separators before it, and returns it.
std::string_view take_token(std::string_view& text, char separator) {
  text.remove_prefix(std::min(text.find_first_not_of(separator), text.size()));
  const std::string_view token(text.begin(), std::ranges::find(text, separator));
  text.remove_prefix(token.size());
  return token;
}

unsigned parse_number(std::string_view text, int base = 10) {
  unsigned number = 0;
  std::from_chars(text.data(), text.data() + text.size(), number, base);
  return number;
}

/// The first fields of a line. The format is
/// "ID PARENT_ID MAJOR:MINOR ROOT DIRECTORY OPTIONS [TAG]... - TYPE SOURCE OPTIONS".
struct LineStart {
  explicit LineStart(std::string_view& line)
      : id(parse_number(take_token(line, ' '))), parent_id(parse_number(take_token(line, ' '))) {
    std::string_view numbers = take_token(line, ' ');
    const unsigned major_number = parse_number(take_token(numbers, ':'));
    device = makedev(major_number, parse_number(take_token(numbers, ':')));
    take_token(line, ' ');
    directory = take_token(line, ' ');
    is_read_only = take_token(line, ' ').starts_with("ro");
  }

  uint64_t id;
  uint64_t parent_id;
  dev_t device;
  std::string_view directory;
  bool is_read_only;
};

}  // namespace

void MountList::read_lines(int descriptor, auto on_line) {
  size_t line_length = 0;
  for (ssize_t count = 0; (count = ::read(descriptor, input_.data(), input_.size())) > 0;) {
    for (const char character : std::span(input_).first(count)) {
      if (character == '\n') {
        on_line(std::string_view(line_.data(), std::exchange(line_length, 0)));
      } else if (line_length < line_.size()) {
        line_[line_length++] = character;
      }
    }
  }
}

void MountList::read_file(int descriptor) {
  read_lines(descriptor, [this](std::string_view line) { parse_line(line); });
}

MountUsage MountList::read_usage(int descriptor, const MountEntry& mount) {
  MountUsage usage;
  read_lines(descriptor, [&](std::string_view line) {
    const LineStart start(line);
    usage.has_submount |= start.parent_id == mount.id;
    if (start.device != mount.device) return;
    usage.has_alias |= start.id != mount.id;
    usage.is_attached |= start.id == mount.id && start.is_read_only == mount.is_read_only;
  });
  return usage;
}

void MountList::parse_line(std::string_view line) {
  const LineStart start(line);
  constexpr std::string_view kTypeField = " - fuse.mayfly ";
  const size_t type_offset = line.find(kTypeField);
  if (type_offset == std::string_view::npos) return;
  line.remove_prefix(type_offset + kTypeField.size());
  const std::string_view source = take_token(line, ' ');
  if (entry_count_ == entries_.size() || text_size_ + source.size() > text_.size() ||
      std::ranges::count(get_entries(), start.device, &MountEntry::device) > 0) {
    return;
  }
  char* const socket_name = text_.data() + text_size_;
  std::ranges::copy(source, socket_name);
  text_size_ += source.size();
  entries_[entry_count_++] = {start.device,
                              {socket_name, source.size()},
                              store_directory(start.directory),
                              start.id,
                              start.is_read_only};
}

/// `field` has a backslash and three octal digits for each special character.
std::string_view MountList::store_directory(std::string_view field) {
  constexpr size_t kEscapeLength = 4;
  if (text_size_ + field.size() >= text_.size()) return {};
  const char* const begin = text_.data() + text_size_;
  while (!field.empty()) {
    const bool is_escape = field[0] == '\\' && field.size() >= kEscapeLength;
    text_[text_size_++] =
        is_escape ? static_cast<char>(parse_number({&field[1], kEscapeLength - 1}, 8)) : field[0];
    field.remove_prefix(is_escape ? kEscapeLength : 1);
  }
  text_[text_size_] = '\0';
  return {begin, &text_[text_size_++]};
}

}  // namespace mayfly::client
