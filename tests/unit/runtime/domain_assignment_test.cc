#include "runtime/rendezvous/domain_assignment.h"

#include <gtest/gtest.h>

namespace mayfly {
namespace {

/// Each character of `hosts` and `switches` is the name for one rank. '-' is an empty name.
DomainAssignment assign_domains(std::string_view hosts, std::string_view switches = "") {
  const auto get_name = [](std::string_view names, size_t rank) {
    return rank >= names.size() || names[rank] == '-' ? "" : std::string(1, names[rank]);
  };
  std::vector<NodeLocation> locations(hosts.size());
  for (size_t rank = 0; rank < hosts.size(); ++rank) {
    locations[rank] = {.host_name = get_name(hosts, rank), .switch_name = get_name(switches, rank)};
  }
  return assign_failure_domains(locations);
}

/// Returns the last character of each rank's domain.
std::string abbreviate_names(const DomainAssignment& assignment) {
  std::string text;
  for (const std::string& name : assignment.domain_names) text += name.back();
  return text;
}

TEST(DomainAssignmentTest, DefaultIsEightBlocksThatSplitOnlyASingleHost) {
  EXPECT_EQ(abbreviate_names(assign_domains("abcdefghijklmnop")), "0011223344556677");
  EXPECT_EQ(abbreviate_names(assign_domains("aaaaaaaaaaaaaaaa")), "0011223344556677");
  EXPECT_EQ(abbreviate_names(assign_domains("aaaaaaaaaa")), "0012344567");
  EXPECT_EQ(abbreviate_names(assign_domains("aaa")), "012");
  EXPECT_EQ(abbreviate_names(assign_domains("abcabcabcabc")), "012012012012");
}

TEST(DomainAssignmentTest, ExcludedRankGetsAnUnusedBlockOrThatOfItsPredecessor) {
  EXPECT_EQ(abbreviate_names(assign_domains("a-bc")), "0312");
  EXPECT_EQ(abbreviate_names(assign_domains("abc-defgh")), "012234567");
}

TEST(DomainAssignmentTest, SwitchesAreUsedOnlyIfTheLossOfEachIsSurvivable) {
  EXPECT_EQ(assign_domains("abcdef", "xxxyyz").source, DomainSource::kSlurm);
  EXPECT_EQ(abbreviate_names(assign_domains("abcdef", "xxxyyz")), "xxxyyz");
  EXPECT_EQ(assign_domains("ab-def", "xx-yyz").source, DomainSource::kSlurm);
  for (const char* switches : {"xxxxxx", "xxxyyy", "xxxxyz", "xxyyz-"}) {
    EXPECT_EQ(abbreviate_names(assign_domains("abcdef", switches)), "012345") << switches;
  }
}

TEST(DomainAssignmentTest, OptionAppliesHoweverUnequalItsDomainsAre) {
  const std::vector<NodeLocation> locations = {{"a", "p", "x"}, {"b", "p", "y"}, {"c", "q", "z"}};
  EXPECT_EQ(assign_failure_domains(locations).source, DomainSource::kOption);
  EXPECT_EQ(abbreviate_names(assign_failure_domains(locations)), "ppq");
}

}  // namespace
}  // namespace mayfly
