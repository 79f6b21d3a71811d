#include "cli/output/timeline.h"

#include <gmock/gmock.h>

#include "cli/job/store_sampler.h"
#include "cli/output/summary_page.h"
#include "cli/status_fixture.h"

namespace mayfly {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

class TimelineTest : public StatusFixture {
 protected:
  void add_status(Duration interval = 1s) { timeline.add_status(time += interval, get_status()); }

  /// Gives rank 0 the next view.
  void change_view(std::vector<NodeId> evicted_nodes, uint64_t eviction_count) {
    ++reports[0]->epoch.value;
    reports[0]->evicted_nodes = std::move(evicted_nodes);
    reports[0]->eviction_count = eviction_count;
  }

  std::vector<std::string> describe_events() const {
    std::vector<std::string> descriptions;
    for (const TimelineEvent& event : timeline.get_events()) {
      descriptions.push_back(fmt::format("{}: {}", event.time / 1s, describe_event(event)));
    }
    return descriptions;
  }

  std::string render_page() {
    summary.nodes = nodes;
    summary.phases = {{"command", 0s, time}};
    return format_summary_page(summary);
  }

  JobSummary summary;
  Timeline& timeline = summary.timeline;
  Duration time{};
};

TEST_F(TimelineTest, CrashAndItsEvictionAreOneFault) {
  reports[2] = Error{ECONNREFUSED};
  add_status();
  change_view({{2}}, 1);
  reports[0]->syncing_shard_count = 5;
  add_status();
  reports[0]->syncing_shard_count = 0;
  add_status();
  reports[2] = make_ready_report();
  change_view({}, 1);
  add_status();
  EXPECT_THAT(describe_events(),
              ElementsAre("1: rank 2 on node2 died", "3: all data has two copies again",
                          "4: rank 2 on node2 joined"));
  EXPECT_EQ(timeline.get_fault_count(), 1);
}

TEST_F(TimelineTest, SilentNodeIsAFaultOnlyOnceEvicted) {
  reports[1] = Error{ETIMEDOUT};
  add_status();
  EXPECT_THAT(describe_events(), testing::IsEmpty());
  change_view({{1}}, 1);
  add_status();
  EXPECT_THAT(describe_events(), testing::Contains("2: rank 1 on node1 was evicted"));
}

TEST_F(TimelineTest, CountsAnEvictionBetweenTwoStatuses) {
  change_view({}, 1);
  add_status();
  EXPECT_THAT(describe_events(), testing::Contains("1: a node was evicted and has rejoined"));
}

TEST_F(TimelineTest, OlderViewRepeatsNoFault) {
  reports[2]->epoch = {2};
  reports[2]->evicted_nodes = {{1}};
  change_view({{1}}, 1);
  add_status();
  change_view({}, 1);
  add_status();
  reports[0] = Error{ETIMEDOUT};
  add_status();
  EXPECT_EQ(timeline.get_fault_count(), 1);
}

TEST_F(TimelineTest, TotalsKeepTheBytesOfDeadAndRestartedNodes) {
  reports[1]->counters.written_bytes = 100;
  add_status();
  reports[1] = Error{ECONNREFUSED};
  add_status();
  EXPECT_EQ(timeline.merge_all_samples().total_bytes[0], 100);
  ++nodes[1].incarnation.value;
  reports[1] = NodeReport{.counters = {.written_bytes = 7}};
  add_status();
  EXPECT_EQ(timeline.merge_all_samples().total_bytes[0], 107);
}

TEST_F(TimelineTest, TwelveHoursKeepTotalsPeaksAndAnEvenResolution) {
  uint64_t status_count = 0;
  while (time < 12h) {
    reports[0]->counters.written_bytes = ++status_count;
    reports[0]->memory_used_bytes = status_count == 5000 ? kGiB : kMiB;
    add_status(get_sampling_interval(time, nodes.size()));
  }
  const auto& samples = timeline.get_samples();
  EXPECT_LE(samples.size(), Timeline::kMaxSampleCount);
  for (size_t index = 1; index < samples.size(); ++index) {
    ASSERT_LE(samples[index].time - samples[index - 1].time, 3min);
  }
  EXPECT_EQ(timeline.merge_all_samples().total_bytes[0], status_count);
  EXPECT_EQ(timeline.merge_all_samples().memory_bytes, kGiB);
  EXPECT_LT(render_page().size(), 200 * kKiB);
}

TEST_F(TimelineTest, EventsBeyondTheLimitAreCounted) {
  create_nodes(1500);
  for (size_t rank = 1; rank <= 1200; ++rank) reports[rank] = Error{ECONNREFUSED};
  add_status();
  EXPECT_EQ(timeline.get_events().size(), Timeline::kMaxEventCount);
  EXPECT_EQ(timeline.get_fault_count(), 1200);
  EXPECT_THAT(format_summary_text(summary), HasSubstr("and 1194 more events"));
  EXPECT_THAT(render_page(), HasSubstr("and 200 more events"));
}

TEST_F(TimelineTest, PageKeepsUsersTextAsText) {
  summary.command = {"echo", "<script>"};
  summary.error = "<script>&";
  nodes[1].host_name = "<script>";
  add_status();
  reports[1] = Error{ECONNREFUSED};
  add_status();
  const std::string page = render_page();
  EXPECT_THAT(page, Not(HasSubstr("<script")));
  EXPECT_THAT(page, HasSubstr("echo &#39;&lt;script&gt;&#39;"));
  EXPECT_THAT(page, HasSubstr("&lt;script&gt;&amp;"));
  EXPECT_THAT(page, HasSubstr("rank 1 on &lt;script&gt; died"));
}

TEST(SamplingIntervalTest, GrowsWithTheElapsedTimeAndTheNodeCount) {
  EXPECT_EQ(get_sampling_interval(4s, 4), 100ms);
  EXPECT_EQ(get_sampling_interval(12h, 4), 2s);
  EXPECT_EQ(get_sampling_interval(4s, 1000), 5s);
}

}  // namespace
}  // namespace mayfly
