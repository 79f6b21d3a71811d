#pragma once

#include <cstdlib>
#include <filesystem>
#include <optional>
#include <string>

namespace mayfly {

/// A step's environment may have any PATH. During this object's lifetime, PATH also has the
/// system's directories and that of `srun`, so that Slurm's clients are found.
class ScopedSlurmClientPath {
 public:
  explicit ScopedSlurmClientPath(const std::filesystem::path& srun) {
    if (const char* value = std::getenv("PATH")) original_path_ = value;
    std::string path = "/usr/bin:/bin:" + srun.parent_path().string();
    if (original_path_ && !original_path_->empty()) path = *original_path_ + ":" + path;
    ::setenv("PATH", path.c_str(), 1);
  }

  ScopedSlurmClientPath(const ScopedSlurmClientPath&) = delete;
  ScopedSlurmClientPath& operator=(const ScopedSlurmClientPath&) = delete;

  ~ScopedSlurmClientPath() {
    if (original_path_) {
      ::setenv("PATH", original_path_->c_str(), 1);
    } else {
      ::unsetenv("PATH");
    }
  }

 private:
  std::optional<std::string> original_path_;
};

}  // namespace mayfly
