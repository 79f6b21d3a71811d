#pragma once

// The *users* of a file: the nodes that may have it open although no recall reaches them. The list
// is replicated, because nobody can ask an evicted node which files it has open.
//
// A reader without a grant (reader_grants.h) lists its node before its open returns. A writer is
// listed when its eviction ends its registration. An unlink adds the holders that have the file in
// use; see orphans.h.

#include "metadata/metadata_shard.h"

namespace mayfly {

using Users = std::vector<LeasedNode>;

/// Lists the sender as a user of `file`.
struct AddUser {
  MAYFLY_SHARD_REQUEST("metadata.add_user", kMetadata, kMutate);
  using Reply = Empty;

  FileId file;
};

/// Removes the sender from the users of those of `files` that have a link.
struct RemoveUser {
  MAYFLY_SHARD_REQUEST("metadata.remove_user", kMetadata, kMutate);
  using Reply = Empty;

  std::vector<FileId> files;
};

/// Only an eviction needs the lists, and a store of two nodes evicts no daemon that still runs.
bool are_readers_listed(const View& view);

RecordKey<Users> make_users_key(FileId file);
Users load_users(const MetadataShard& shard, FileId file);

/// Makes `mutation` add `nodes` to the users of `file`, unless it has never had a name.
void add_users(const MetadataShard& shard, Mutation& mutation, FileId file, const Inode& inode,
               std::span<const LeasedNode> nodes);

/// Returns the users of `file` whose lease id has ended, and whose daemon may be alive.
Users list_evicted_users(const MetadataShard& shard, FileId file);

Task<Status> serve_request(MetadataOperation operation, const AddUser& request);
Task<Status> serve_request(MetadataOperation operation, const RemoveUser& request);

}  // namespace mayfly
