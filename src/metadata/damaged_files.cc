#include "metadata/damaged_files.h"

namespace mayfly {
namespace {

constexpr char kKeyType = 'X';

}  // namespace

void update_damage_index(Mutation& mutation, FileId file, bool was_damaged, bool is_damaged) {
  if (was_damaged == is_damaged) return;
  const RecordKey<FileId> key{make_key(kKeyType, file.value)};
  is_damaged ? put_record(mutation, key, file) : erase_record(mutation, key);
}

void list_damaged_files(const ShardStore& store, size_t max_count, std::vector<FileId>& files) {
  scan_prefix(store, {&kKeyType, 1}, {}, [&](std::string_view, std::string_view value) {
    if (files.size() >= max_count) return false;
    const auto file = Decoder(value).read_value<FileId>();
    const std::optional<Inode> inode = load_record(store, make_inode_key(file));
    if (inode && inode->count_links() > 0) files.push_back(file);
    return true;
  });
}

}  // namespace mayfly
