#include "cli/commands/doctor.h"

#include <sys/mman.h>

#include <csignal>
#include <fstream>

#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>

#include "base/enterprise_kernel.h"
#include "cli/commands/preload.h"
#include "cli/output/text_output.h"
#include "cluster/placement/view.h"
#include "daemon/exit_cost.h"
#include "daemon/node_checks.h"
#include "daemon/state_directory.h"
#include "frontend/fuse/mount/mount.h"
#include "frontend/fuse/mount/mount_watchdog.h"
#include "launcher/launch_monitor.h"
#include "staging/transfer/paths.h"

namespace mayfly {
namespace {

constexpr size_t kMaxLauncherOutputBytes = kMiB;
constexpr size_t kMaxQuotedOutputBytes = 1000;
constexpr Duration kLauncherExitTimeout = 3s;
/// From these sizes on, a slow configuration needs over a third of Slurm's UnkillableStepTimeout.
constexpr uint64_t kSlowExitMemoryBytes = 128 * kGiB;
constexpr uint64_t kSlowExitDiskBytes = 200 * kGiB;

enum class Severity : uint8_t { kOk, kWarning, kFailure };

struct Finding {
  std::string description;
  Severity severity = Severity::kOk;
  std::string fix;  ///< Empty if `description` includes it.
};

Finding make_failure(const Error& error, std::string fix) {
  return {error.to_string(), Severity::kFailure, std::move(fix)};
}

/// Runs the launcher's real command line, with daemons that only print their usage.
Status try_launcher(LaunchOptions options) {
  omit_lost_nodes(options);
  ASSIGN_OR_RETURN(const std::string executable, get_executable_path());
  CommandLine command = make_launch_commands(options, executable, {"127.0.0.1", 1}).front();
  command.emplace_back("--help");
  const FileDescriptor output(::memfd_create("launcher-output", MFD_CLOEXEC));
  ASSIGN_OR_RETURN(SpawnedProcess launcher, start_launcher(command, output.get()));
  const auto has_exited = [&] { return launcher.has_exited(); };
  if (!poll_until(has_exited, options.settings.deadline)) {
    launcher.send_signal(SIGTERM);
    if (!poll_until(has_exited, kLauncherExitTimeout)) launcher.send_signal(SIGKILL);
    return make_error(ETIMEDOUT, "{} did not end within the --deadline of {}", command.front(),
                      format_duration(options.settings.deadline));
  }
  const std::string text = read_text_at(output, 0, kMaxLauncherOutputBytes);
  // With --enable-recovery, mpirun can exit with 0 although no task has started.
  if (launcher.get_exit_code() == 0 && text.find("mayfly daemon") != std::string::npos) return {};
  return make_error(ECHILD, "{} could not start the daemons (exit code {}): {}", command.front(),
                    launcher.get_exit_code(), text.substr(0, kMaxQuotedOutputBytes));
}

Finding check_launcher(const LaunchOptions& options) {
  if (options.launcher == Launcher::kLocal) return {"local: all daemons run on this host"};
  const std::string slurm_rank = get_variable("SLURM_PROCID");
  if ((!slurm_rank.empty() && slurm_rank != "0") || !get_variable("OMPI_COMM_WORLD_RANK").empty() ||
      (options.launcher == Launcher::kCustom && !get_variable("PMI_RANK").empty())) {
    return {"not tried from this task of a launcher"};
  }
  const bool is_slurm = options.launcher == Launcher::kSlurm;
  if (is_slurm && get_variable("SLURM_JOB_ID").empty()) {
    return {"srun was not tried, because it would submit a job", Severity::kWarning,
            "run mayfly doctor inside sbatch or salloc"};
  }
  const bool is_custom = options.launcher == Launcher::kCustom;
  const std::string name = is_custom ? fmt::format("'{}'", options.launcher_command) : "mpirun";
  const std::string requirement = is_custom ? "the program of " + name : "Open MPI's mpirun";
  if (const Status status = try_launcher(options); !status) {
    return make_failure(
        status.get_error(),
        fmt::format(
            "put {} on PATH, check --nodes and each --launcher-arg, and install mayfly at the "
            "same path on all nodes",
            is_slurm ? "an srun that has --overlap" : requirement));
  }
  return {is_slurm
              ? "srun starts the daemons; submit with 'sbatch --no-kill' to survive node failures"
              : name + " starts the daemons"};
}

Finding check_network(const LaunchOptions& options) {
  constexpr uint32_t kPortsPerDaemon = 3;
  const bool is_local = options.launcher == Launcher::kLocal;
  const uint32_t port_count = 1 + kPortsPerDaemon * (is_local ? options.settings.node_count : 1);
  std::vector<Listener> listeners;
  while (listeners.size() < port_count) {
    Result<Listener> listener = open_monitor_listener(options);
    if (listener.get_code() == EADDRINUSE) {
      return make_failure(listener.get_error(),
                          fmt::format("give --ports a range with {} free ports", port_count));
    }
    if (!listener)
      return make_failure(listener.get_error(), "set --interface to one with an address");
    listeners.push_back(*std::move(listener));
  }
  const std::string& host = listeners.front().address.host;
  if (!is_local && is_loopback_host(host)) {
    return {"other hosts cannot reach " + host, Severity::kWarning,
            "set --interface to the fast network, such as ib0"};
  }
  return {fmt::format("{} ports are free on {}", port_count, host)};
}

Finding check_s3_endpoint(const ClusterSettings& settings) {
  const Result<Listener> listener = open_s3_listener(settings);
  if (!listener) return make_failure(listener.get_error(), "change --s3-interface or --s3-ports");
  return {"can listen on " + listener->address.host};
}

Finding check_preload_library() {
  const Result<std::string> library = find_preload_library();
  if (library) return {*library};
  return {library.get_error().to_string() + "; programs will use FUSE alone", Severity::kWarning,
          "install bin/ and lib/ under one prefix whose path has no space or colon"};
}

Finding check_enterprise_kernel(const EnterpriseKernel& kernel) {
  const std::string description =
      fmt::format("Enterprise Linux {}, build {}", kernel.major_release, kernel.build);
  const uint32_t fixed_build = kernel.major_release == 8 ? 535 : 338;
  if (kernel.major_release > 9 || kernel.build >= fixed_build) return {description};
  return {
      description + ": an open with O_TRUNC can deadlock with an invalidation by the daemon",
      Severity::kWarning,
      fmt::format("ask an administrator for build {} or later, as in 8.10 and 9.3", fixed_build)};
}

Finding check_yama() {
  int scope = 0;
  std::ifstream("/proc/sys/kernel/yama/ptrace_scope") >> scope;
  if (scope == 0) return {"the daemon can see system calls"};
  if (scope == 1) return {"ptrace_scope is 1: the daemon sees the calls of preloaded programs"};
  return {fmt::format("ptrace_scope is {}, which hides system calls from the daemon, so it refuses "
                      "some that are ambiguous",
                      scope),
          Severity::kWarning, "ask an administrator to set kernel.yama.ptrace_scope to 1"};
}

/// The checks that create files, which `scratch_` removes.
class ResourceChecks {
 public:
  ResourceChecks(const LaunchOptions& options, std::unique_ptr<StateDirectory> scratch)
      : settings_(options.settings), scratch_(std::move(scratch)) {
    // mpirun's node count is unknown until it runs.
    settings_.node_count = std::max(settings_.node_count, kMinMemberCount);
    if (options.launcher == Launcher::kLocal) local_node_count_ = settings_.node_count;
  }

  Finding check_mount() const {
    if (const Status status = check_fuse_access(); !status)
      return make_failure(status.get_error(), "");
    std::filesystem::path directory = settings_.mount_directory;
    if (local_node_count_ > 1) directory /= "0";
    if (const Status status = try_mount(directory); !status) {
      return make_failure(status.get_error(),
                          "set --mount to a missing or empty directory of yours on a local file "
                          "system; in a container, also allow mounts (CAP_SYS_ADMIN)");
    }
    return {"mounted and unmounted " + directory.string()};
  }

  Finding check_memory() const {
    const Result<NodeResources> resources = compute_resources();
    if (!resources) {
      return make_failure(resources.get_error(),
                          resources.get_code() == ENOMEM
                              ? "lower --memory, or raise that limit"
                              : "raise --memory, or request more memory for the job");
    }
    const std::string description = format_size(resources->memory_bytes) + " for each daemon";
    const uint64_t host_bytes = measure_host_capacity("/")->memory_bytes;
    if (resources->memory_bytes <= host_bytes / local_node_count_) return {description};
    return {fmt::format("{}, but the job has {} for {} on this host", description,
                        format_size(host_bytes), format_count(local_node_count_, "daemon")),
            Severity::kWarning,
            "lower --memory, or the kernel will kill a daemon as the store fills"};
  }

  Finding check_descriptors() const {
    const Result<NodeResources> resources = compute_resources();
    const Status status =
        reserve_descriptors(settings_.node_count, resources ? *resources : NodeResources());
    if (status) return {fmt::format("the limit suffices for {} nodes", settings_.node_count)};
    return make_failure(status.get_error(),
                        "ask an administrator to raise 'nofile' in /etc/security/limits.conf, or "
                        "LimitNOFILE of the scheduler's service");
  }

  Finding check_disk() const {
    constexpr const char* kFix =
        "set --disk-dir to a writable directory on a local SSD, or pass --disk 0";
    const Result<NodeStorage> storage =
        prepare_storage(settings_, {}, scratch_->get_cleanup_list());
    if (!storage) return make_failure(storage.get_error(), kFix);
    if (storage->disk_files.empty()) return {"none, as requested"};
    const std::string directory = absl::StrJoin(
        get_disk_parents(settings_), ", ",
        [](std::string* text, const std::filesystem::path& path) { *text += path.native(); });
    if (storage->host.is_disk_in_memory) {
      return {directory + (storage->disk_files.size() == 1 ? " is" : " include") +
                  " a tmpfs, which takes memory",
              Severity::kWarning, kFix};
    }
    const uint64_t free_bytes = storage->host.free_disk_bytes / local_node_count_;
    const std::string description =
        fmt::format("{} free for each daemon in {}", format_size(free_bytes), directory);
    if (!settings_.disk || settings_.disk->bytes <= free_bytes) return {description};
    return {"only " + description, Severity::kWarning,
            "lower --disk, or choose a larger --disk-dir"};
  }

  Finding check_teardown() const {
    const Result<NodeStorage> storage =
        prepare_storage(settings_, {}, scratch_->get_cleanup_list());
    const Result<NodeResources> resources =
        storage ? divide_host_capacity(storage->host, local_node_count_, settings_)
                : storage.get_error();
    if (!resources) return {"not checked"};
    const auto make_warning = [](uint64_t bytes, std::string_view cause, std::string_view fix) {
      return Finding{
          fmt::format("freeing {} {} is slow, so Slurm may drain the node", format_size(bytes),
                      cause),
          Severity::kWarning,
          fmt::format("ask an administrator to {}, or to raise UnkillableStepTimeout", fix)};
    };
    if (resources->disk_bytes >= kSlowExitDiskBytes &&
        std::ranges::any_of(storage->disk_files, has_synchronous_discard, &DiskFile::descriptor)) {
      return make_warning(resources->disk_bytes, "on ext4 without a journal",
                          "mount --disk-dir without 'discard'");
    }
    if (resources->memory_bytes >= kSlowExitMemoryBytes && !has_transparent_huge_pages()) {
      return make_warning(resources->memory_bytes, "of small pages",
                          "set transparent huge pages to 'madvise'");
    }
    return {"no known cause of a slow exit"};
  }

  Finding check_logs() const {
    if (settings_.log_directory.empty()) return {"removed at teardown; --log-dir keeps them"};
    if (const Status status = try_log(); !status) {
      return make_failure(status.get_error(), "set --log-dir to a writable directory");
    }
    return {"kept in " + settings_.log_directory.string()};
  }

 private:
  /// The result's disk space is meaningless.
  Result<NodeResources> compute_resources() const {
    ASSIGN_OR_RETURN(const HostCapacity host, measure_host_capacity("/"));
    return divide_host_capacity(host, local_node_count_, settings_);
  }

  Status try_mount(const std::filesystem::path& directory) const {
    // A trial would let the applications of a failed node write to the local disk.
    if (!is_mount_point(directory) && is_abandoned_mount(directory)) {
      return make_error(EBUSY, "{} has mode 0, as the mount directory of a failed node has",
                        directory.string());
    }
    RETURN_IF_ERROR(scratch_->get_cleanup_list().prepare_mount(directory));
    RETURN_IF_ERROR(Mount::create(directory));
    return {};
  }

  Status try_log() const {
    const std::string name = fmt::format("doctor-{}-{}.log", get_local_host_name(), ::getpid());
    RETURN_IF_ERROR(scratch_->get_cleanup_list().create_directories(settings_.log_directory));
    RETURN_IF_ERROR(scratch_->get_cleanup_list().add_path(settings_.log_directory / name));
    RETURN_IF_ERROR(scratch_->open_log(settings_.log_directory, name));
    return {};
  }

  ClusterSettings settings_;
  uint32_t local_node_count_ = 1;
  std::unique_ptr<StateDirectory> scratch_;
};

class Doctor {
 public:
  explicit Doctor(const LaunchOptions& options) : options_(options) {}

  Status run_checks() {
    check_resources();
    add_finding("network", check_network(options_));
    add_finding("S3", check_s3_endpoint(options_.settings));
    add_finding("preload", check_preload_library());
    add_finding("Yama", check_yama());
    if (const std::optional<EnterpriseKernel> kernel = find_enterprise_kernel())
      add_finding("kernel", check_enterprise_kernel(*kernel));
    add_finding("launcher", check_launcher(options_));
    // One write keeps the reports of several nodes apart.
    RETURN_IF_ERROR(print_text(fmt::format("{}:\n{}", get_local_host_name(), text_)));
    if (failure_count_ == 0) return {};
    return make_error(EINVAL, "{} failed on {}", format_count(failure_count_, "check"),
                      get_local_host_name());
  }

 private:
  /// Returns a state directory of this process alone, inside the store's.
  Result<std::unique_ptr<StateDirectory>> acquire_scratch_directory() const {
    const std::filesystem::path& path = options_.settings.state_directory;
    const Result<StoreAccess> store = load_store(path);
    if (store) return make_error(EBUSY, "a store already uses {}", path.string());
    if (store.get_code() != ENOENT) return store.get_error();
    return StateDirectory::acquire(
        path / fmt::format("doctor-{}-{}", get_local_host_name(), ::getpid()), kOwnerSlot);
  }

  void check_resources() {
    auto scratch = acquire_scratch_directory();
    if (!scratch) {
      const char* const fix =
          scratch.get_code() == EBUSY
              ? "choose another --state-dir, or end that store with 'mayfly down'"
              : "set --state-dir to a local directory that only you can write to";
      return add_finding(
          "state",
          make_failure(
              scratch.get_error(),
              fmt::format(
                  "{}\n(FUSE, memory, open files, disk, teardown and logs were not checked)",
                  fix)));
    }
    add_finding("state", {options_.settings.state_directory});
    const ResourceChecks checks(options_, *std::move(scratch));
    add_finding("FUSE", checks.check_mount());
    add_finding("memory", checks.check_memory());
    add_finding("open files", checks.check_descriptors());
    add_finding("disk", checks.check_disk());
    add_finding("teardown", checks.check_teardown());
    add_finding("logs", checks.check_logs());
  }

  void add_finding(std::string_view name, const Finding& finding) {
    constexpr std::array kLabels = {"ok", "WARN", "FAIL"};
    const std::string prefix =
        fmt::format("  {:<4}  {:<10}  ", kLabels.at(static_cast<size_t>(finding.severity)), name);
    const std::string body =
        finding.description + (finding.fix.empty() ? "" : "\nfix: " + finding.fix);
    text_ +=
        prefix + absl::StrReplaceAll(body, {{"\n", "\n" + std::string(prefix.size(), ' ')}}) + "\n";
    if (finding.severity == Severity::kFailure) ++failure_count_;
  }

  const LaunchOptions& options_;
  std::string text_;
  uint64_t failure_count_ = 0;
};

}  // namespace

Status diagnose_node(const LaunchOptions& options) { return Doctor(options).run_checks(); }

}  // namespace mayfly
