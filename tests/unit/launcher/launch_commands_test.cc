#include "launcher/launch_commands.h"

#include <gmock/gmock.h>

namespace mayfly {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

std::vector<std::string> make_command_lines(Launcher launcher, uint32_t node_count) {
  const LaunchOptions options{launcher, {.node_count = node_count}, {"--extra"}};
  std::vector<std::string> lines;
  for (const CommandLine& command : make_launch_commands(options, "/bin/mayfly", {"host", 9})) {
    lines.push_back(fmt::format("{}", fmt::join(command, " ")));
  }
  return lines;
}

TEST(LaunchCommandsTest, LocalLauncherHasACommandForEachRank) {
  EXPECT_THAT(make_command_lines(Launcher::kLocal, 2),
              ElementsAre(AllOf(StartsWith("/bin/mayfly daemon"), EndsWith("--nodes 2 --rank 0")),
                          EndsWith("--nodes 2 --rank 1")));
}

TEST(LaunchCommandsTest, OneSrunStepOverlapsOthersAndOutlivesItsTasks) {
  EXPECT_THAT(make_command_lines(Launcher::kSlurm, 256),
              ElementsAre(AllOf(StartsWith("srun "), HasSubstr("--nodes=256 --ntasks=256"),
                                HasSubstr("--no-kill --kill-on-bad-exit=0 --wait=0"),
                                HasSubstr("--overlap"), HasSubstr("--extra /bin/mayfly daemon"))));
}

TEST(LaunchCommandsTest, MpirunForwardsTheSecretByName) {
  EXPECT_THAT(
      make_command_lines(Launcher::kMpi, 8),
      ElementsAre(AllOf(StartsWith("mpirun --enable-recovery"), HasSubstr("-x MAYFLY_SECRET "),
                        HasSubstr("--oversubscribe -n 8"))));
}

TEST(LaunchCommandsTest, MpirunWithoutANodeCountStartsOneDaemonOnEachHost) {
  EXPECT_THAT(make_command_lines(Launcher::kMpi, 0),
              ElementsAre(AllOf(HasSubstr("ppr:1:node"), testing::Not(HasSubstr("--nodes")))));
}

TEST(LaunchCommandsTest, PlmSelectionIsAListThatMayBeNegated) {
  for (const char* selection : {"", "slurm", "slurm,rsh", "ssh,slurm", "^rsh", "^tm,ssh"})
    EXPECT_TRUE(permits_slurm_component(selection)) << selection;
  for (const char* selection : {"rsh", "tm,ssh", "^slurm", "^tm,slurm"})
    EXPECT_FALSE(permits_slurm_component(selection)) << selection;
}

}  // namespace
}  // namespace mayfly
