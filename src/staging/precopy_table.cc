#include "staging/precopy_table.h"

#include "staging/temporary_name.h"

namespace mayfly::staging {

/// A delayed one discards precopies that a later pass has found, which only costs time.
struct PrecopyTable::SweepPrecopies {
  static constexpr std::string_view kName = "staging.SweepPrecopies";
  static constexpr Channel kChannel = Channel::kMetadata;

  std::string precopy_directory;
  JobId pass;
};

PrecopyTable::PrecopyTable(const StagingEnvironment& environment) : environment_(environment) {
  environment.endpoint.handle_messages<SweepPrecopies>([this](NodeId, SweepPrecopies request) {
    environment_.executor.spawn(sweep_entries(std::move(request)));
  });
}

std::string PrecopyTable::get_node_directory(const std::string& precopy_directory) const {
  return fmt::format("{}/{}", precopy_directory, environment_.endpoint.get_self());
}

std::string PrecopyTable::get_path(const std::string& precopy_directory, uint64_t name) const {
  return fmt::format("{}/{:016x}", get_node_directory(precopy_directory), name);
}

PrecopyTable::Entry* PrecopyTable::mark_found(const Job& job, FileId file) {
  const std::pair key(hash_name(job.transfer.precopy_directory), file);
  if (entries_.size() >= get_copy_table_capacity(environment_.memory_bytes) &&
      !entries_.contains(key)) {
    return nullptr;
  }
  Entry& entry = entries_[key];
  entry.last_pass = job.id;
  return &entry;
}

std::optional<Precopy> PrecopyTable::take_precopy(const Job& job, FileId file) {
  const auto found = entries_.find({hash_name(job.transfer.precopy_directory), file});
  if (found == entries_.end()) return std::nullopt;
  return std::exchange(found->second.precopy, std::nullopt);
}

void PrecopyTable::sweep_all_nodes(const Job& job) {
  for (const NodeId node : get_participants(environment_)) {
    environment_.endpoint.send(node, SweepPrecopies{job.transfer.precopy_directory, job.id});
  }
}

Task<> PrecopyTable::sweep_entries(SweepPrecopies request) {
  const uint64_t directory_hash = hash_name(request.precopy_directory);
  std::vector<uint64_t> names;
  absl::erase_if(entries_, [&](const auto& item) {
    const auto& [key, entry] = item;
    if (key.first != directory_hash || entry.last_pass == request.pass) return false;
    if (entry.precopy) names.push_back(entry.precopy->name);
    return true;
  });
  for (const uint64_t name : names) {
    const std::string path = get_path(request.precopy_directory, name);
    std::ignore = co_await environment_.throttle.run_function(
        {ArchivePriority::kBackground}, [&] { return environment_.archive.unlink_file(path); });
  }
}

}  // namespace mayfly::staging
