#include "metadata/protocol/records.h"

#include <algorithm>

#include <boost/endian/conversion.hpp>

namespace mayfly {

Status check_name(std::string_view name) {
  if (name.size() > kMaxNameLength) return Error{ENAMETOOLONG};
  constexpr std::string_view kSeparators("/\0", 2);
  if (name.empty() || name == "." || name == ".." ||
      name.find_first_of(kSeparators) != std::string_view::npos) {
    return Error{EINVAL};
  }
  return {};
}

Status check_regular_file(FileType type) {
  if (type == FileType::kRegular) return {};
  return Error{type == FileType::kDirectory ? EISDIR : EINVAL};
}

Status check_removable(FileType type, bool expects_directory) {
  if ((type == FileType::kDirectory) == expects_directory) return {};
  return Error{expects_directory ? ENOTDIR : EISDIR};
}

bool EntryShards::contains(ShardId shard) const {
  return is_all || std::ranges::count(shards, shard) > 0;
}

void EntryShards::insert(ShardId shard) {
  if (!contains(shard)) shards.push_back(shard);
}

std::vector<ShardId> EntryShards::to_list(uint32_t shard_count) const {
  if (!is_all) return shards;
  std::vector<ShardId> list(shard_count);
  for (uint32_t index = 0; index < shard_count; ++index) list[index] = {index};
  return list;
}

std::string make_key(char type, uint64_t id, std::string_view suffix) {
  std::string key(1 + sizeof id + suffix.size(), type);
  boost::endian::store_big_u64(reinterpret_cast<unsigned char*>(&key[1]), id);
  suffix.copy(&key[1 + sizeof id], suffix.size());
  return key;
}

uint64_t get_key_id(std::string_view key) {
  return boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(&key[1]));
}

RecordKey<Entry> make_entry_key(const EntryName& name) {
  return {make_key('E', name.directory.value, name.name)};
}

RecordKey<Inode> make_inode_key(FileId file) { return {make_key('I', file.value)}; }

RecordKey<Empty> make_link_key(Link link) {
  return {make_key('K', link.file.value, encode(link.id).bytes)};
}

RecordKey<Intent> make_intent_key(TransactionId transaction) {
  return {make_key('T', transaction.value)};
}

RecordKey<Status> make_decision_key(TransactionId transaction) {
  return {make_key('D', transaction.value)};
}

RecordKey<uint64_t> make_serial_key() { return {make_key('N', 0)}; }

std::string make_lock_prefix(FileId file) { return make_key('L', file.value); }

void put_inode(Mutation& mutation, FileId file, Inode& inode) {
  ++inode.version;
  put_record(mutation, make_inode_key(file), inode);
}

void scan_prefix(const ShardStore& store, std::string_view prefix, std::string_view first_suffix,
                 ShardStore::RecordVisitor visitor) {
  store.scan_records(std::string(prefix).append(first_suffix),
                     [&](std::string_view key, std::string_view value) {
                       return key.starts_with(prefix) && visitor(key.substr(prefix.size()), value);
                     });
}

}  // namespace mayfly
