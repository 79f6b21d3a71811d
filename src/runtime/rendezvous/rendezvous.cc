#include "runtime/rendezvous/rendezvous.h"

#include "runtime/rendezvous/rendezvous_roles.h"
#include "runtime/tcp/socket.h"

namespace mayfly {
namespace {

constexpr Duration kDuplicateReportTimeout = 1s;

/// A second rank 0 finds the address taken, or on another host. It tells the first one, if that is
/// what listens there, so that bring-up fails everywhere.
Error report_duplicate_server(RendezvousOptions options, const Secret& secret, const Error& cause) {
  if (cause.code != EADDRINUSE && cause.code != EADDRNOTAVAIL) return cause;
  options.timeout = std::min(options.timeout, kDuplicateReportTimeout);
  return create_rendezvous_client(options, secret)
      ->report_failure(make_error(cause.code, "{} (wrong rendezvous address, or duplicate rank 0)",
                                  cause.to_string()));
}

}  // namespace

Result<std::unique_ptr<Rendezvous>> Rendezvous::create(const RendezvousOptions& options,
                                                       const Secret& secret,
                                                       FileDescriptor listener) {
  if (options.rank.value != 0) return create_rendezvous_client(options, secret);
  if (!listener) {
    Result<FileDescriptor> bound = bind_listener(options.address);
    if (!bound) return report_duplicate_server(options, secret, bound.get_error());
    listener = *std::move(bound);
  }
  return create_rendezvous_server(options, secret, std::move(listener));
}

}  // namespace mayfly
