#include "staging/transfer/verified_copy.h"

#include "base/planted_bug.h"
#include "staging/archive/temporary_name.h"

namespace mayfly::staging {
namespace {

/// A bijection. In the order of ids, the files of each shard would evict those of the previous one.
uint64_t scramble_id(FileId file) {
  const uint64_t product = file.value * 0x9e3779b97f4a7c15;
  return (product ^ (product >> 32)) * 0x9e3779b97f4a7c15;
}

}  // namespace

bool VerifiedCopy::is_current(const Attributes& source, const Transfer& transfer) const {
  if (transfer.computes_sha256 && source.type == FileType::kRegular && sha256.empty()) return false;
  if (source.has_writer) return false;
  return store_version == source.version || is_bug_planted("staging_ignores_version");
}

Status VerifiedCopy::update_ctime(Archive& archive, const std::string& path) {
  ASSIGN_OR_RETURN(const ArchiveAttributes current, archive.get_attributes(path));
  if (current.size != attributes.size) {
    return make_error(kConflict, "the closed copy in the archive has {} bytes, expected {}",
                      current.size, attributes.size);
  }
  attributes.ctime_ns = current.ctime_ns;
  return {};
}

FileRecord VerifiedCopy::make_record(CopyMethod method) const {
  return {.type = attributes.type,
          .size = attributes.size,
          .checksum = checksum,
          .sha256 = sha256,
          .method = method,
          .warning = warning};
}

std::optional<VerifiedCopy> PublishedCopies::find_copy(const Attributes& source,
                                                       std::string_view path,
                                                       const Transfer& transfer) const {
  const auto found = copies_.find({scramble_id(source.id), hash_name(path)});
  if (found == copies_.end() || !found->second.is_current(source, transfer)) return std::nullopt;
  return found->second;
}

bool PublishedCopies::has_copy(FileId file, std::string_view path) const {
  return copies_.contains({scramble_id(file), hash_name(path)});
}

bool PublishedCopies::has_file(FileId file) const {
  const auto found = copies_.lower_bound({scramble_id(file), 0});
  return found != copies_.end() && found->first.first == scramble_id(file);
}

std::optional<VerifiedCopy> PublishedCopies::take_copy(FileId file, std::string_view path) {
  auto element = copies_.extract({scramble_id(file), hash_name(path)});
  return element ? std::optional(std::move(element.mapped())) : std::nullopt;
}

void PublishedCopies::add_copy(FileId file, std::string_view path, VerifiedCopy copy) {
  const auto added =
      copies_.insert_or_assign({scramble_id(file), hash_name(path)}, std::move(copy)).first;
  // Evicting the oldest entry would make a repeated stage-out of too many files miss every time.
  if (copies_.size() > capacity_)
    copies_.erase(std::prev(added == copies_.begin() ? copies_.end() : added));
}

}  // namespace mayfly::staging
