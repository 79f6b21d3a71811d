#pragma once

#include <array>
#include <cstddef>
#include <span>
#include <string>
#include <string_view>

#include "base/result.h"

namespace mayfly {

/// The job secret. It has no formatter and no accessor, so that it cannot reach a log. Immutable.
class Secret {
 public:
  using Mac = std::array<unsigned char, 32>;

  /// Returns 256 random bits as hexadecimal text.
  static Secret generate();

  /// Reads a secret of 16 to 4,096 bytes. A byte order mark and surrounding white space are not
  /// part of it. An error names `path` and the cause.
  static Result<Secret> load_file(const std::string& path);

  /// Reads the secret from the environment variable `name`, and removes the variable.
  static Result<Secret> take_from_environment(const char* name);

  /// Sets the environment variable `name`, through which a launcher passes the secret to its tasks.
  void export_to_environment(const char* name) const;

  /// Writes the secret to a new file with mode 0600. Returns EEXIST if `path` exists.
  Status save_file(const std::string& path) const;

  /// Returns the HMAC-SHA-256 of `message`.
  Mac compute_mac(std::span<const std::byte> message) const;

  /// Returns a secret that only the holders of this one and of the same `context` share.
  Secret derive_secret(std::span<const std::byte> context) const;

 private:
  explicit Secret(std::string text);

  std::string text_;
};

}  // namespace mayfly
