#include "cli/commands/s3_environment.h"

#include <nlohmann/json.hpp>

#include "daemon/listeners.h"
#include "staging/transfer/paths.h"

namespace mayfly {
namespace {

/// Every process of a node may ask at the same time.
constexpr Duration kQueryTimeout = 10s;

}  // namespace

Result<S3Environment> query_s3_environment(const StoreAccess& store, std::optional<NodeId> rank) {
  if (rank && rank->value >= store.nodes.size()) {
    return make_error(EINVAL, "--rank is {}, but the store has {} nodes", *rank,
                      store.nodes.size());
  }
  Error error{ENOENT, "no node of the store runs on this host; select one with --rank"};
  for (const NodeDescription& node :
       rank ? NodeTable{store.nodes[rank->value]} : store.get_local_nodes()) {
    const Result<Address> address =
        call_server(node.get_control_address(), store.secret, GetS3Address{}, {kQueryTimeout});
    if (address && is_loopback_host(address->host) && node.host_name != get_local_host_name()) {
      return make_error(ENETUNREACH,
                        "the S3 endpoint of rank {} listens only on the loopback address of {}; "
                        "start the store with --s3-interface",
                        node.rank, node.host_name);
    }
    if (address) {
      return S3Environment{"http://" + address->to_string(), s3::derive_credentials(store.secret)};
    }
    error = make_error(address.get_code(), "rank {} does not answer: {}", node.rank,
                       address.get_error().to_string());
  }
  return error;
}

std::string format_s3_exports(const S3Environment& environment) {
  return fmt::format(
      "export AWS_ENDPOINT_URL='{0}'\n"
      "export AWS_ENDPOINT_URL_S3='{0}'\n"
      "export AWS_ACCESS_KEY_ID={1}\n"
      "export AWS_SECRET_ACCESS_KEY={2}\n"
      "export AWS_REGION={3}\n"
      "export AWS_DEFAULT_REGION={3}\n",
      environment.endpoint, environment.credentials.access_key_id,
      environment.credentials.secret_access_key, s3::kRegion);
}

std::string format_s3_json(const S3Environment& environment) {
  const nlohmann::ordered_json object = {
      {"endpoint", environment.endpoint},
      {"access_key_id", environment.credentials.access_key_id},
      {"secret_access_key", environment.credentials.secret_access_key}};
  return object.dump() + "\n";
}

}  // namespace mayfly
