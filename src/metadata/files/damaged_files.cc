#include "metadata/files/damaged_files.h"

#include <algorithm>

namespace mayfly {
namespace {

constexpr char kKeyType = 'X';

RecordKey<FileId> make_damage_key(FileId file) { return {make_key(kKeyType, file.value)}; }

bool is_indexed(const Inode& inode) { return inode.is_damaged || inode.was_damage_read; }

}  // namespace

void apply_damage_change(Mutation& mutation, FileId file, Inode& inode,
                         const AttributeChange& change, NodeId sender, bool is_emptied) {
  const bool was_indexed = is_indexed(inode);
  std::vector<NodeId>& nodes = inode.unreported_damage_nodes;
  if (is_emptied) {
    inode.is_damaged = inode.is_unreadable = false;
    if (!inode.was_damage_read) nodes.clear();
  }
  if (change.marks_damaged) {
    inode.is_damaged = true;
    inode.is_unreadable |= !change.keeps_readable;
    if (change.keeps_readable && std::ranges::count(nodes, sender) == 0) nodes.push_back(sender);
  }
  if (change.damage_event == DamageEvent::kErrorReported) std::erase(nodes, sender);
  inode.was_damage_read =
      !nodes.empty() && (inode.was_damage_read || change.damage_event == DamageEvent::kRead);
  if (is_indexed(inode) && !was_indexed) put_record(mutation, make_damage_key(file), file);
  if (!is_indexed(inode) && was_indexed) erase_record(mutation, make_damage_key(file));
}

void erase_damage_record(Mutation& mutation, FileId file, const Inode& inode) {
  if (inode.is_damaged && !inode.was_damage_read) erase_record(mutation, make_damage_key(file));
}

void list_damaged_files(const ShardStore& store, size_t max_count, std::vector<FileId>& files) {
  scan_prefix(store, {&kKeyType, 1}, {}, [&](std::string_view, std::string_view value) {
    if (files.size() >= max_count) return false;
    const auto file = Decoder(value).read_value<FileId>();
    const std::optional<Inode> inode = load_record(store, make_inode_key(file));
    if (!inode || inode->was_damage_read || inode->count_links() > 0) files.push_back(file);
    return true;
  });
}

}  // namespace mayfly
