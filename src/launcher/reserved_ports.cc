#include "launcher/reserved_ports.h"

#include <unistd.h>

#include <fstream>
#include <set>

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "daemon/processes.h"
#include "runtime/tcp/socket.h"

namespace mayfly {
namespace {

/// Indexes in a line of /proc/net/tcp that is split at spaces and colons.
constexpr size_t kPortIndex = 2;
constexpr size_t kStateIndex = 5;
constexpr size_t kInodeIndex = 13;
constexpr std::string_view kListeningState = "0A";

std::set<std::string> list_open_files(pid_t process_group) {
  std::set<std::string> names;
  for (const pid_t pid : list_processes()) {
    if (::getpgid(pid) != process_group) continue;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", pid), error), end;
         entry != end; entry.increment(error)) {
      names.insert(std::filesystem::read_symlink(*entry, error));
    }
  }
  return names;
}

}  // namespace

std::vector<Address> find_listening_addresses(pid_t process_group) {
  const std::set<std::string> open_files = list_open_files(process_group);
  std::vector<Address> addresses;
  for (const auto& [path, host] :
       {std::pair("/proc/net/tcp", "0.0.0.0"), std::pair("/proc/net/tcp6", "::")}) {
    std::ifstream table(path);
    for (std::string line; std::getline(table, line);) {
      const std::vector<std::string> fields =
          absl::StrSplit(line, absl::ByAnyChar(" :"), absl::SkipEmpty());
      uint32_t port = 0;
      if (fields.size() > kInodeIndex && fields[kStateIndex] == kListeningState &&
          open_files.contains(fmt::format("socket:[{}]", fields[kInodeIndex])) &&
          absl::SimpleHexAtoi(fields[kPortIndex], &port)) {
        addresses.push_back({host, static_cast<uint16_t>(port)});
      }
    }
  }
  return addresses;
}

ReservedPorts::ReservedPorts(const std::vector<Address>& addresses) {
  for (const Address& address : addresses) {
    Result<FileDescriptor> listener = bind_listener(address);
    if (listener) listeners_.push_back(*std::move(listener));
  }
}

void ReservedPorts::close_connections() const {
  for (const FileDescriptor& listener : listeners_) {
    while (true) {
      const Result<FileDescriptor> socket = accept_connection(listener.get());
      if (!socket || !*socket) break;
    }
  }
}

}  // namespace mayfly
