#pragma once

// A stage-in of an enclosing directory puts files into a checkpoint's directory. Once a commit
// accounts for such a path, the restore decides whether it exists: the job may have removed it.
// The manifest identifies those paths by a digest, and a listing in the control directory has them.

#include <functional>
#include <map>

#include "staging/checkpoint/checkpoint_manifest.h"
#include "staging/transfer/transfer.h"

namespace mayfly {

/// What the stage-ins of a job have below the directory of one checkpoint. The methods block.
class CheckpointInputs {
 public:
  /// Returns the files and symlinks that a stage-in selects below its relative `directory`.
  using RemoteLister = std::function<Result<std::vector<std::string>>(
      const Transfer& stage_in, const std::string& directory)>;

  /// Lists that part of `stage_ins`. `list_remotely`, if set, lists what this host does not find,
  /// because it may lack the mount.
  static Result<CheckpointInputs> list_inputs(Transfer checkpoint,
                                              const std::vector<Transfer>& stage_ins,
                                              const RemoteLister& list_remotely);

  /// Gives an input without entries a digest if one of `stage_outs` writes into its directory, so
  /// that a restart does not take those files for input.
  void track_empty_input(const std::vector<Transfer>& stage_outs);

  /// Returns a hash of the paths and the rules; or 0 if there are none, or they cannot be listed.
  uint64_t get_digest() const { return digest_; }

  /// Makes `stage_ins`, which are those of `list_inputs`, leave out what the restore of
  /// `manifest` is responsible for. They still copy what the user has added since its commit.
  /// Without `manifest`, it fails if they would copy a path that a job may have removed.
  Status exclude_restored_files(std::vector<Transfer>& stage_ins,
                                const std::optional<staging::Manifest>& manifest);

  /// Saves the listing, and removes those that no manifest can refer to.
  Status save_listing() const;

 private:
  struct Input {
    size_t stage_in_index = 0;
    std::string prefix;     ///< The checkpoint's directory, relative to that of the stage-in.
    std::string directory;  ///< Its source, without symlinks.
    uint64_t seed = 0;      ///< Of the hashes of its paths. It depends on the rules.
    std::map<std::string, bool> entries;  ///< By relative path: whether it is a directory.
    bool has_unselected_entries = false;  ///< The checkpoint's rules exclude some.
    bool is_overwritten = false;          ///< The job has staged out into `directory`.
  };

  explicit CheckpointInputs(Transfer checkpoint) : checkpoint_(std::move(checkpoint)) {}

  bool add_entry(const Transfer& stage_in, Input& input, const std::string& path,
                 bool is_directory);
  bool list_entries(const Transfer& stage_in, Input& input);
  void add_remote_file(const Transfer& stage_in, Input& input, const std::string& path);
  std::vector<std::string> list_replaced_entries(
      const Input& input, const std::optional<staging::Manifest>& manifest) const;
  Status check_unaccounted_inputs() const;
  Result<std::set<std::string>> read_listing(const std::string& name) const;
  Status write_listing(const std::string& name, const std::set<std::string>& known_paths) const;
  uint64_t compute_empty_digest() const;
  uint64_t compute_digest(const std::set<std::string>& paths) const;
  Status add_published_paths(std::set<std::string>& paths);
  static std::vector<std::string> list_added_paths(const Input& input,
                                                   const std::set<std::string>& known_paths);
  Status exclude_removed_paths(PathFilter& filter, const Input& input,
                               const std::set<std::string>& known_paths,
                               const staging::Manifest& manifest) const;
  std::string get_control_directory() const;

  Transfer checkpoint_;
  std::vector<Input> inputs_;
  uint64_t digest_ = 0;
  uint64_t restored_digest_ = 0;  ///< The manifest keeps it until the next commit.
  bool is_in_place_ = false;      ///< `track_empty_input` has found a stage-out into an input.
};

}  // namespace mayfly
