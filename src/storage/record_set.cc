#include "storage/record_set.h"

#include <algorithm>
#include <cstring>
#include <vector>

namespace mayfly {

RecordSet::Record::Record(std::string_view key, std::string_view value)
    : bytes_(StoreAllocator<char>().allocate(sizeof(Header) + key.size() + value.size())) {
  const Header header{static_cast<uint32_t>(key.size()), static_cast<uint32_t>(value.size())};
  std::memcpy(bytes_.get(), &header, sizeof(header));
  std::ranges::copy(value, std::ranges::copy(key, bytes_.get() + sizeof(header)).out);
}

void RecordSet::Record::Deleter::operator()(char* bytes) const {
  const Header header = read_header(bytes);
  free_stored_bytes(bytes, sizeof(Header) + header.key_size + header.value_size);
}

RecordSet::Record::Header RecordSet::Record::read_header(const char* bytes) {
  Header header;
  std::memcpy(&header, bytes, sizeof(header));
  return header;
}

std::string_view RecordSet::Record::get_key() const {
  return {bytes_.get() + sizeof(Header), read_header(bytes_.get()).key_size};
}

std::string_view RecordSet::Record::get_value() const {
  const Header header = read_header(bytes_.get());
  return {bytes_.get() + sizeof(Header) + header.key_size, header.value_size};
}

RecordSet::~RecordSet() { erase_last_records(records_.size()); }

void RecordSet::erase_last_records(size_t max_count) {
  for (size_t count = 0; count < max_count && !is_empty(); ++count) {
    const auto record = std::prev(records_.end());
    tiers_.resize_metadata(record->get_footprint(), 0);
    records_.erase(record);
  }
}

uint64_t RecordSet::get_footprint(std::string_view key, std::string_view value) {
  return kTreeSlotBytes + get_heap_footprint(sizeof(Record::Header) + key.size() + value.size());
}

std::optional<std::string_view> RecordSet::get_record(std::string_view key) const {
  const auto record = records_.find(key);
  if (record == records_.end()) return std::nullopt;
  return record->get_value();
}

void RecordSet::put_record(std::string_view key, std::string_view value) {
  const auto record = records_.lower_bound(key);
  const bool exists = record != records_.end() && record->get_key() == key;
  tiers_.resize_metadata(exists ? record->get_footprint() : 0, get_footprint(key, value));
  if (exists) {
    record->set_value(value);
  } else {
    records_.insert(record, Record(key, value));
  }
}

void RecordSet::erase_record(std::string_view key) {
  const auto record = records_.find(key);
  if (record == records_.end()) return;
  tiers_.resize_metadata(record->get_footprint(), 0);
  records_.erase(record);
}

std::optional<std::string> RecordSet::reallocate_records(std::string_view first_key,
                                                         size_t max_count) {
  std::vector<Record> copies;
  const auto first = records_.lower_bound(first_key);
  auto last = first;
  for (; last != records_.end() && copies.size() < max_count; ++last) {
    copies.emplace_back(last->get_key(), last->get_value());
  }
  auto next = records_.erase(first, last);
  for (Record& record : copies) next = std::next(records_.insert(next, std::move(record)));
  return next == records_.end() ? std::nullopt : std::optional<std::string>(next->get_key());
}

void RecordSet::scan_records(std::string_view first_key, ShardStore::RecordVisitor visitor) const {
  auto record = records_.lower_bound(first_key);
  while (record != records_.end() && visitor(record->get_key(), record->get_value())) ++record;
}

}  // namespace mayfly
