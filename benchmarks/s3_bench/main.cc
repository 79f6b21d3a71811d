// Runs the same whole-object operations through S3 endpoints or through mounts.

#include <sys/stat.h>
#include <unistd.h>

#include <future>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "base/units.h"
#include "s3_bench/s3_client.h"

namespace mayfly::bench {
namespace {

struct Options {
  std::vector<std::string> mounts;
  std::vector<uint16_t> ports;
  S3Endpoint endpoint{"127.0.0.1"};
  size_t client_count = 16;
  uint64_t object_size = 4 * kKiB;
  size_t object_count = 1000;
  uint64_t seed = 1;

  std::string get_bucket() const { return fmt::format("bench-{}", seed); }
};

/// Executes an HTTP method, or its equivalent on a file.
using Client = std::function<Status(std::string_view method, const FileSpec& object)>;

Client create_client(const Options& options, size_t index) {
  if (options.mounts.empty()) {
    S3Endpoint endpoint = options.endpoint;
    endpoint.port = options.ports[index % options.ports.size()];
    return std::bind_front(&S3Client::run_request, std::make_shared<S3Client>(endpoint));
  }
  const FileTree tree(options.mounts[index % options.mounts.size()], kMiB);
  return [tree](std::string_view method, const FileSpec& object) {
    if (method == "PUT") return tree.write_file(object);
    if (method == "GET") return tree.read_file(object);
    if (method == "HEAD") return tree.stat_file(object);
    const std::string path = tree.resolve_path(object.path);
    return check_system_call(::unlink(path.c_str()), "unlink", path);
  };
}

Status create_bucket(const Options& options) {
  if (options.mounts.empty()) return create_client(options, 0)("PUT", {options.get_bucket()});
  const std::string path = options.mounts.front() + '/' + options.get_bucket();
  return check_system_call(::mkdir(path.c_str(), 0755), "mkdir", path);
}

/// Client `i` works on the objects of client `i + shift`. Returns the slowest client's seconds.
Result<double> run_phase(const Options& options, const std::vector<Client>& clients,
                         std::string_view method, size_t shift) {
  const auto run_client = [&](size_t index) -> Status {
    const size_t owner = (index + shift) % clients.size();
    for (size_t number = 0; number < options.object_count; ++number) {
      const std::string path = fmt::format("{}/{}-{}", options.get_bucket(), owner, number);
      RETURN_IF_ERROR(clients[index](method, {path, options.object_size, options.seed}));
    }
    return {};
  };
  const auto start_time = std::chrono::steady_clock::now();
  std::vector<std::future<Status>> outcomes(clients.size());
  for (size_t index = 0; index < clients.size(); ++index) {
    outcomes[index] = std::async(std::launch::async, run_client, index);
  }
  for (std::future<Status>& outcome : outcomes) RETURN_IF_ERROR(outcome.get());
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count();
}

/// Returns each method's operations per second. Each phase uses another node than the one before.
Result<nlohmann::ordered_json> run_phases(const Options& options,
                                          const std::vector<Client>& clients) {
  nlohmann::ordered_json rates;
  for (const char* method : {"PUT", "HEAD", "GET", "DELETE"}) {
    ASSIGN_OR_RETURN(const double seconds, run_phase(options, clients, method, rates.size()));
    rates[method] = static_cast<double>(clients.size() * options.object_count) / seconds;
  }
  return rates;
}

Status run_benchmark(const Options& options) {
  RETURN_IF_ERROR(create_bucket(options));
  std::vector<Client> clients;
  while (clients.size() < options.client_count) {
    clients.push_back(create_client(options, clients.size()));
  }
  // A server may allocate a bucket's storage at its first use.
  Options warm_up = options;
  warm_up.object_count = 4;
  warm_up.object_size = std::min(options.object_size, kMiB);
  RETURN_IF_ERROR(run_phases(warm_up, clients));
  ASSIGN_OR_RETURN(const auto rates, run_phases(options, clients));
  fmt::print("{}\n", rates.dump());
  return {};
}

int run_program(int argc, char** argv) {
  Options options;
  CLI::App app("Prints the operations per second of PUT, HEAD, GET and DELETE as JSON");
  app.option_defaults()->always_capture_default();
  CLI::App& targets = *app.add_option_group("Targets")->require_option(1);
  targets.add_option("--ports", options.ports, "Of the S3 endpoints on 127.0.0.1");
  targets.add_option("--mounts", options.mounts, "Directories");
  app.add_option("--access-key-id", options.endpoint.access_key_id)->envname("AWS_ACCESS_KEY_ID");
  app.add_option("--secret-access-key", options.endpoint.secret_access_key)
      ->envname("AWS_SECRET_ACCESS_KEY");
  app.add_option("--clients", options.client_count, "Threads")->check(CLI::PositiveNumber);
  app.add_option("--objects", options.object_count, "For each client");
  app.add_option("--size", options.object_size)->transform(CLI::AsSizeValue(false));
  app.add_option("--seed", options.seed, "Selects the contents and names the new bucket");
  CLI11_PARSE(app, argc, argv);
  const Status status = run_benchmark(options);
  if (!status) fmt::print(stderr, "mayfly-s3-bench: {}\n", status.get_error().to_string());
  return status ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace
}  // namespace mayfly::bench

// NOLINTNEXTLINE(bugprone-exception-escape): an exception is a bug, and terminates the program.
int main(int argc, char** argv) { return mayfly::bench::run_program(argc, argv); }
