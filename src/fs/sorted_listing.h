#pragma once

#include "fs/client.h"

namespace mayfly {

/// See `FileSystem::read_sorted_entries`. Names hash evenly, so each shard is asked for little more
/// than its share of `max_count`. The page ends where the first shard's reply does.
Task<Result<DirectoryPage>> list_sorted_entries(Client& client, FileId directory,
                                                const std::string& after_name, uint32_t max_count,
                                                RequestScope scope);

}  // namespace mayfly
