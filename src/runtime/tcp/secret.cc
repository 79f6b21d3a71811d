#include "runtime/tcp/secret.h"

#include <fcntl.h>
#include <sodium.h>

#include <cstdio>
#include <memory>

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/strip.h>

#include "base/file_descriptor.h"

namespace mayfly {
namespace {

constexpr size_t kMinSecretBytes = 16;
constexpr size_t kMaxSecretBytes = 4096;
constexpr size_t kGeneratedBytes = 32;

void initialize_sodium() {
  const int result = sodium_init();
  MAYFLY_CHECK(result >= 0);
}

}  // namespace

Secret::Secret(std::string text) : text_(std::move(text)) { initialize_sodium(); }

Secret Secret::generate() {
  initialize_sodium();
  std::string bytes(kGeneratedBytes, '\0');
  randombytes_buf(bytes.data(), bytes.size());
  return Secret(absl::BytesToHexString(bytes));
}

Result<Secret> Secret::load_file(const std::string& path) {
  const std::string context = fmt::format("cannot read the secret file {}", path);
  const std::unique_ptr<FILE, int (*)(FILE*)> file(std::fopen(path.c_str(), "rbe"), std::fclose);
  if (!file) return make_system_error(errno, context);
  std::string contents(kMaxSecretBytes + 1, '\0');
  contents.resize(std::fread(contents.data(), 1, contents.size(), file.get()));
  if (std::ferror(file.get()) != 0) return make_system_error(errno, context);
  std::string text(absl::StripAsciiWhitespace(absl::StripPrefix(contents, "\xEF\xBB\xBF")));
  if (text.size() < kMinSecretBytes || contents.size() > kMaxSecretBytes) {
    return make_error(EINVAL, "the secret file {} must hold {} to {} bytes", path, kMinSecretBytes,
                      kMaxSecretBytes);
  }
  return Secret(std::move(text));
}

Result<Secret> Secret::take_from_environment(const char* name) {
  std::string text(absl::NullSafeStringView(std::getenv(name)));
  ::unsetenv(name);
  if (text.size() < kMinSecretBytes) {
    return make_error(EINVAL, "the environment variable {} holds no secret", name);
  }
  return Secret(std::move(text));
}

void Secret::export_to_environment(const char* name) const { ::setenv(name, text_.c_str(), 1); }

Status Secret::save_file(const std::string& path) const {
  const std::string context = fmt::format("cannot write the secret file {}", path);
  FileDescriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file) return make_system_error(errno, context);
  errno = ENOSPC;  // The cause of a short write, which sets no error.
  if (::write(file.get(), text_.data(), text_.size()) != std::ssize(text_) ||
      ::close(file.release()) != 0) {
    const Error error = make_system_error(errno, context);
    ::unlink(path.c_str());
    return error;
  }
  return {};
}

Secret::Mac Secret::compute_mac(std::span<const std::byte> message) const {
  crypto_auth_hmacsha256_state state;
  crypto_auth_hmacsha256_init(&state, reinterpret_cast<const unsigned char*>(text_.data()),
                              text_.size());
  crypto_auth_hmacsha256_update(&state, reinterpret_cast<const unsigned char*>(message.data()),
                                message.size());
  Mac mac;
  crypto_auth_hmacsha256_final(&state, mac.data());
  return mac;
}

Secret Secret::derive_secret(std::span<const std::byte> context) const {
  // Handshakes publish MACs under this secret, so the MAC alone would not be safe as a key.
  return Secret(fmt::format("{}{:02x}", text_, fmt::join(compute_mac(context), "")));
}

}  // namespace mayfly
