#include "cli/commands/arguments.h"

#include <map>

#include <absl/strings/str_split.h>
#include <gmock/gmock.h>

namespace mayfly {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;
using Variables = std::map<std::string, std::string>;

Result<Arguments> parse_line(const std::string& line, Variables variables = {}) {
  return parse_arguments(absl::StrSplit(line, ' ', absl::SkipEmpty()),
                         [&](const char* name) { return variables[name]; });
}

std::string get_parse_error(const std::string& line, const Variables& variables = {}) {
  const Result<Arguments> arguments = parse_line(line, variables);
  return arguments ? "" : arguments.get_error().message;
}

auto is_transfer(Direction direction, const char* archive_directory, const char* store_path) {
  return testing::AllOf(testing::Field(&Transfer::direction, direction),
                        testing::Field(&Transfer::archive_directory, archive_directory),
                        testing::Field(&Transfer::store_path, store_path));
}

TEST(ArgumentsTest, RunCollectsTransfersAndLeavesTheCommandAlone) {
  const Arguments arguments =
      *parse_line("run --stage-in a /a --stage-in b /b --stage-out /c c -- job --nodes 1");
  EXPECT_THAT(arguments.transfers, ElementsAre(is_transfer(Direction::kStageIn, "a", "/a"),
                                               is_transfer(Direction::kStageIn, "b", "/b"),
                                               is_transfer(Direction::kStageOut, "c", "/c")));
  EXPECT_THAT(arguments.command, ElementsAre("job", "--nodes", "1"));
}

TEST(ArgumentsTest, StagingSubcommandsTakeTheSourceFirst) {
  EXPECT_THAT(parse_line("stage-in a /b")->transfers,
              ElementsAre(is_transfer(Direction::kStageIn, "a", "/b")));
  EXPECT_THAT(parse_line("stage-out /b a")->transfers,
              ElementsAre(is_transfer(Direction::kStageOut, "a", "/b")));
}

TEST(ArgumentsTest, PatternsApplyInOrderToThePrecedingTransfer) {
  const Arguments arguments = *parse_line(
      "run --stage-in a /a --exclude [a,b] --include=*.tif --exclude * --stage-out /c c -- job");
  EXPECT_THAT(
      arguments.transfers.at(0).filter.rules,
      ElementsAre(FieldsAre(false, "[a,b]"), FieldsAre(true, "*.tif"), FieldsAre(false, "*")));
  EXPECT_THAT(arguments.transfers.at(1).filter.rules, testing::IsEmpty());
  EXPECT_THAT(get_parse_error("run --exclude x --stage-out /c c -- job"), HasSubstr("must follow"));
}

TEST(ArgumentsTest, ChecksumListIsNextToTheReport) {
  const std::string line = "stage-out /b a --checksum sha256";
  EXPECT_THAT(parse_line(line)->staging.report_paths, FieldsAre("", "mayfly.sha256"));
  EXPECT_THAT(parse_line(line + " --report r")->staging.report_paths, FieldsAre("r", "r.sha256"));
  EXPECT_THAT(get_parse_error(line + " --report r --checksum-file r"), HasSubstr("both 'r'"));
  EXPECT_THAT(get_parse_error("stage-out /b a --checksum md5"), HasSubstr("md5"));
}

TEST(ArgumentsTest, RefusesAmbiguousArchiveBandwidth) {
  EXPECT_THAT(get_parse_error("up --archive-bandwidth 10Gb/s"), HasSubstr("not a rate in bytes"));
  EXPECT_THAT(get_parse_error("up --archive-bandwidth 50%"), HasSubstr("not a rate in bytes"));
  EXPECT_THAT(get_parse_error("up --archive-bandwidth 500"), HasSubstr("'500' is below"));
}

TEST(ArgumentsTest, StateDirectoryComesFromTheOptionThenTheVariableThenTheJob) {
  const Variables variables = {{"MAYFLY_STATE_DIR", "/variable/"}, {"SLURM_JOB_ID", "42"}};
  EXPECT_EQ(parse_line("down --state-dir /option", variables)->get_state_directory(), "/option");
  EXPECT_EQ(parse_line("--state-dir /option down", variables)->get_state_directory(), "/option");
  EXPECT_EQ(parse_line("down", variables)->get_state_directory(), "/variable");
  EXPECT_EQ(parse_line("down", {{"SLURM_JOB_ID", "42"}})->get_state_directory(),
            fmt::format("/tmp/mayfly-{}-42", ::geteuid()));
  const Variables requeued = {{"SLURM_JOB_ID", "42"}, {"SLURM_RESTART_COUNT", "2"}};
  EXPECT_EQ(parse_line("down", requeued)->get_state_directory(),
            fmt::format("/tmp/mayfly-{}-42.2", ::geteuid()));
}

TEST(ArgumentsTest, StateDirectoryThatWasExportedForAnotherJobIsIgnored) {
  const auto find_directory = [](const std::string& record, Variables variables) {
    variables.insert({{"MAYFLY_STATE_DIR", "/variable"}, {"MAYFLY_EXPORTED_FOR", record}});
    return parse_line("down", variables)->get_state_directory();
  };
  const Variables step = {{"SLURM_JOB_ID", "42"}};
  const Variables script = {{"SLURM_JOB_ID", "42"}, {"ENVIRONMENT", "BATCH"}};
  const std::string default_directory = fmt::format("/tmp/mayfly-{}-42", ::geteuid());
  EXPECT_EQ(find_directory("SLURM_JOB_ID=41:/variable", script), default_directory);
  EXPECT_EQ(find_directory(":/variable", script), default_directory);
  EXPECT_EQ(find_directory(":/variable", step), "/variable");
  EXPECT_EQ(find_directory(":/variable", {{"ENVIRONMENT", "BATCH"}}), "/variable");
  EXPECT_EQ(find_directory("JOB_ID=1:/variable", {{"JOB_ID", "2"}}), "/variable");
  EXPECT_EQ(find_directory("SLURM_JOB_ID=42:/variable", script), "/variable");
  EXPECT_EQ(find_directory("SLURM_JOB_ID=41:/other", script), "/variable");
  EXPECT_EQ(find_directory("SLURM_JOB_ID=41:/variable", {}), "/variable");
}

TEST(ArgumentsTest, LauncherAndNodeCountFollowTheAllocation) {
  const Variables slurm = {{"SLURM_JOB_ID", "42"}, {"SLURM_JOB_NUM_NODES", "256"}};
  EXPECT_EQ(parse_line("up", slurm)->launch.launcher, Launcher::kSlurm);
  EXPECT_EQ(parse_line("up", slurm)->launch.settings.node_count, 256);
  EXPECT_EQ(parse_line("up --launcher local", slurm)->launch.settings.node_count, 4);
  EXPECT_EQ(parse_line("up", {{"PBS_NODEFILE", "/nodes"}})->launch.launcher, Launcher::kMpi);
  EXPECT_EQ(parse_line("up --launcher auto")->launch.launcher, Launcher::kLocal);
}

TEST(ArgumentsTest, DaemonPrefersItsOptionsThenTheInnermostLauncher) {
  const std::string line = "daemon --rendezvous host:7000 --secret-file key";
  Variables variables = {{"SLURM_PROCID", "1"}, {"SLURM_NTASKS", "2"}};
  EXPECT_EQ(parse_line(line, variables)->daemon.rank.value, 1);
  variables.insert({{"OMPI_COMM_WORLD_RANK", "5"}, {"OMPI_COMM_WORLD_SIZE", "8"}});
  EXPECT_EQ(parse_line(line, variables)->daemon.rank.value, 5);
  EXPECT_EQ(parse_line(line, variables)->daemon.settings.node_count, 8);
  EXPECT_EQ(parse_line(line + " --rank 0", variables)->daemon.rank.value, 0);
}

TEST(ArgumentsTest, LaunchedDaemonGetsEverySetting) {
  const Arguments up = *parse_line(
      "up --nodes 3 --memory 12.5% --disk 0 --disk-dir /ssd --mount /mnt --log-dir /logs "
      "--disk-dir /second --disk-dir /ssd "
      "--state-dir /state --deadline 1.5s --io-timeout 2m --interface ib0 --ports 70-80 --threads "
      "5 --archive-bandwidth 2GB/s --archive-concurrency 7 --min-nodes 2 --write-behind "
      "--s3-interface eth0 --s3-ports 90-95");
  const CommandLine command = make_launch_commands(up.launch, "", {"::1", 9}).back();
  const DaemonOptions daemon = parse_line(fmt::format("{}", fmt::join(command, " ")))->daemon;
  const ClusterSettings& settings = daemon.settings;
  EXPECT_THAT(std::tie(settings.node_count, settings.min_node_count, settings.thread_count),
              FieldsAre(3, 2, 5));
  EXPECT_THAT(settings.memory, FieldsAre(0, 12.5));
  EXPECT_THAT(settings.disk, testing::Optional(FieldsAre(0, 0)));
  EXPECT_THAT(std::tie(settings.state_directory, settings.mount_directory,
                       settings.disk_directories, settings.log_directory),
              FieldsAre("/state", "/mnt", testing::ElementsAre("/ssd", "/second"), "/logs"));
  EXPECT_THAT(std::tie(settings.deadline, settings.io_timeout), FieldsAre(1500ms, 2min));
  EXPECT_TRUE(settings.uses_write_behind);
  EXPECT_THAT(std::tie(settings.interface, settings.ports), FieldsAre("ib0", FieldsAre(70, 80)));
  EXPECT_THAT(std::tie(settings.s3_interface, settings.s3_ports),
              FieldsAre("eth0", FieldsAre(90, 95)));
  EXPECT_THAT(settings.archive_limits, FieldsAre(2'000'000'000, 7));
  EXPECT_EQ(daemon.rank.value, 2);
  EXPECT_EQ(daemon.launch_monitor->to_string(), "[::1]:9");
}

TEST(ArgumentsTest, ErrorsNameTheCause) {
  EXPECT_THAT(get_parse_error(""), HasSubstr("subcommand"));
  EXPECT_THAT(get_parse_error("start"), HasSubstr("start"));
  EXPECT_THAT(get_parse_error("run --"), HasSubstr("COMMAND"));
  EXPECT_THAT(get_parse_error("run --stage-in a -- job"), HasSubstr("--stage-in"));
  EXPECT_THAT(get_parse_error("up -- job"), HasSubstr("'job'"));
  EXPECT_THAT(get_parse_error("up --launcher pbs"), HasSubstr("--launcher: 'pbs'"));
  EXPECT_THAT(get_parse_error("up --deadline soon"), HasSubstr("--deadline: 'soon'"));
  EXPECT_THAT(get_parse_error("up", {{"SLURM_JOB_ID", "42"}, {"SLURM_JOB_NUM_NODES", "1"}}),
              HasSubstr("SLURM_JOB_NUM_NODES: '1' is too few"));
  EXPECT_THAT(get_parse_error("daemon --rendezvous h:1"), HasSubstr("--secret-file"));
  EXPECT_THAT(get_parse_error("daemon --rendezvous h:1 --secret-file k"), HasSubstr("--rank"));
  EXPECT_THAT(get_parse_error("daemon --rendezvous h:1 --secret-file k --rank 2 --nodes 2"),
              HasSubstr("--rank 2 is not below --nodes 2"));
}

TEST(ArgumentsTest, ErrorsNameTheFirstUnexpectedWordAndTheRelevantHelp) {
  EXPECT_EQ(get_parse_error("stauts --json"), "unknown subcommand 'stauts' (see mayfly --help)");
  EXPECT_EQ(get_parse_error("up --memroy 4g"), "unknown option '--memroy' (see mayfly up --help)");
  EXPECT_THAT(get_parse_error("--nodes 2 up"), HasSubstr("'--nodes'"));
  EXPECT_THAT(get_parse_error("run ls -l"), HasSubstr("'ls'; put -- before COMMAND"));
  EXPECT_THAT(get_parse_error("run a b -- job"), HasSubstr("unexpected argument 'a' (see"));
  EXPECT_THAT(get_parse_error("stage-in a b c /d"), HasSubstr("unexpected argument 'c' (see"));
}

TEST(ArgumentsTest, ValuesThatWouldBeMisreadAreRejected) {
  EXPECT_THAT(get_parse_error("up --memory 4 GiB"), HasSubstr("its unit as one word"));
  EXPECT_THAT(get_parse_error("up --archive-bandwidth 500000 MB/s"), HasSubstr("as one word"));
  EXPECT_THAT(get_parse_error("up --disk 500"), HasSubstr("--disk: '500' is 500 bytes"));
  for (const char* line : {"up --disk 0", "up --disk 1M", "up --disk 0.5%"}) {
    EXPECT_TRUE(parse_line(line)) << line;
  }
  EXPECT_THAT(get_parse_error("run --stage-out /results --no-preload -- job"),
              HasSubstr("--stage-out: needs two paths, but got '--no-preload'"));
  EXPECT_THAT(get_parse_error("run --stage-in scan --write-behind -- job"),
              HasSubstr("--stage-in: needs two paths"));
  EXPECT_THAT(get_parse_error("stage-out /a b --include ./scan/"), HasSubstr("write \"/scan/\""));
}

TEST(ArgumentsTest, HelpDescribesTheSubcommand) {
  EXPECT_THAT(parse_line("run --help")->help_text, HasSubstr("--stage-out STORE_PATH ARCHIVE_DIR"));
  EXPECT_THAT(parse_line("run --help")->help_text, HasSubstr("--checksum sha256 "));
  EXPECT_THAT(parse_line("run --help")->help_text, HasSubstr("\nStore:\n  --nodes N "));
  EXPECT_THAT(parse_line("exec --help")->help_text, HasSubstr("exec [OPTIONS] -- COMMAND...\n"));
}

}  // namespace
}  // namespace mayfly
