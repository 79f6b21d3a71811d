#include <sys/wait.h>
#include <unistd.h>

#include <fstream>

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "staging/report/job_report.h"
#include "staging/report/report_writer.h"
#include "staging/report/verify.h"
#include "staging/report_files.h"
#include "staging/transfer/checksum.h"

namespace mayfly {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

/// The archive that the sample report describes. The sample must never be edited.
class VerifyTest : public testing::Test, public ReportFiles {
 protected:
  VerifyTest() {
    std::filesystem::create_directory(get_path("slices"));
    std::filesystem::create_symlink("digits", get_path("latest"));
    std::ofstream(get_path("digits")) << "123456789";
    std::ofstream(get_path("slices/empty")) << "";
    std::ofstream(get_path("caf\xe9\n")) << "latin-1";
  }

  std::string get_sample() const {
    return absl::StrReplaceAll(read_whole_file(MAYFLY_SAMPLE_REPORT),
                               {{"/archive/results", get_path("")}});
  }

  std::string get_successful_lines() const {
    return get_sample().substr(0, get_sample().find(R"({"path":"unfinished")"));
  }

  /// Returns the error message, or an empty string on success.
  std::string verify_text(const std::string& report) const {
    std::ofstream(get_report_path()) << report;
    const Status status = verify_report(get_report_path(), get_log());
    return status ? "" : status.get_error().to_string();
  }
};

class ReportLeftoverTest : public testing::Test, public ReportFiles {
 protected:
  ptrdiff_t count_temporary_files() const {
    return std::ranges::count_if(
        std::filesystem::directory_iterator(get_path("")),
        [](const auto& entry) { return entry.path().extension() == ".tmp"; });
  }

  ReportPaths get_report_paths() const { return {get_path("report"), get_path("list")}; }
};

TEST_F(ReportLeftoverTest, NextJobRemovesTheFilesOfAKilledWriter) {
  const pid_t child = ::fork();
  ASSERT_GE(child, 0);
  if (child == 0) {
    std::ignore =
        write_report_files(get_report_paths(), [](const LineHandler&) -> Status { ::_exit(0); });
  }
  ASSERT_EQ(::waitpid(child, nullptr, 0), child);
  ASSERT_EQ(count_temporary_files(), 2);
  EXPECT_TRUE(set_earlier_report_aside(get_report_paths()));
  EXPECT_EQ(count_temporary_files(), 0);
}

TEST_F(ReportLeftoverTest, FilesOfALiveWriterStay) {
  EXPECT_TRUE(write_report_files(get_report_paths(), [&](const LineHandler&) {
    return set_earlier_report_aside(get_report_paths());
  }));
}

TEST_F(VerifyTest, ReadsVersionOne) {
  EXPECT_EQ(verify_text(get_successful_lines()), "");
  EXPECT_THAT(read_log(), HasSubstr("4 files, 22 B"));
  EXPECT_EQ(verify_text(get_sample()), "verification failed for 1 of 5 files");
  EXPECT_THAT(read_log(),
              HasSubstr("unfinished\": the report records a failure: the file is open"));
}

TEST_F(VerifyTest, WriterProducesVersionOne) {
  std::ofstream(get_report_path()) << get_sample();
  std::string text;
  for (const ReportLine& line : read_report()) text += format_report_line(line) + "\n";
  EXPECT_EQ(text, get_sample());
}

TEST_F(VerifyTest, AcceptsByteOrderMarkCrlfBlankLinesAndNoFinalNewline) {
  std::string text = get_successful_lines();
  text.pop_back();
  EXPECT_EQ(verify_text("\xEF\xBB\xBF" + absl::StrReplaceAll(text, {{"\n", " \r\n\r\n"}})), "");
  EXPECT_THAT(read_log(), HasSubstr("4 files"));
}

TEST_F(VerifyTest, NamesEachFileThatDiffers) {
  std::ofstream(get_path("digits")) << "123456780";
  std::ofstream(get_path("slices/empty")) << "x";
  std::filesystem::rename(get_path("caf\xe9\n"), get_path("latest"));
  EXPECT_EQ(verify_text(get_successful_lines()), "verification failed for 4 of 4 files");
  EXPECT_THAT(read_log(), testing::AllOf(HasSubstr("digits\": the checksum is"),
                                         HasSubstr("empty\": the size is 1, expected 0"),
                                         HasSubstr("latest\": the file type differs"),
                                         HasSubstr("caf\\xe9\\n\": stat in the archive: No such")));
}

TEST_F(VerifyTest, CombinesSegmentsOfLargeFile) {
  const std::string contents = "first" + std::string(size_t{130} << 20, '\0') + "last";
  std::ofstream file(get_path("large"));
  (file << "first").seekp(static_cast<std::streamoff>(contents.size() - 4)) << "last" << std::flush;
  const std::string report = format_report_line(
      {get_path(""),
       {.path = "large", .size = contents.size(), .checksum = compute_crc64(contents)}});
  EXPECT_EQ(verify_text(report), "");
  file.seekp(100 << 20) << "x" << std::flush;
  EXPECT_EQ(verify_text(report), "verification failed for 1 of 1 files");
}

TEST_F(VerifyTest, NamesLineAndFieldOfMalformedReport) {
  const auto verify_with = [&](const char* original, const char* replacement) {
    return verify_text(absl::StrReplaceAll(get_successful_lines(), {{original, replacement}}));
  };
  EXPECT_THAT(verify_with("\"version\":1", "\"version\":2"),
              HasSubstr("line 1: field \"version\" is 2"));
  EXPECT_THAT(verify_with("\"size\":0", "\"size\":-1"), HasSubstr("line 2: field \"size\" is -1"));
  EXPECT_THAT(verify_with("crc64-xz:", "md5:"), HasSubstr("field \"checksum\" is \"md5:"));
  EXPECT_THAT(verify_text(get_sample().substr(0, 30)), HasSubstr("line 1: expected one complete"));
  EXPECT_THAT(verify_text(std::string(2 << 20, '[')), HasSubstr("line 1: longer than"));
  const std::string nested = std::string(200'000, '[') + std::string(200'000, ']');
  EXPECT_THAT(verify_text("{\"version\":" + nested + "}"), HasSubstr("field \"version\""));
  EXPECT_EQ(verify_with("\"size\":9", "\"size\":9.0"), "");
  EXPECT_THAT(verify_with("\"size\":9", "\"size\":9.5"), HasSubstr("\"size\" is 9.5"));
  EXPECT_EQ(verify_text(""), "the report lists no files");
  EXPECT_EQ(verify_report(get_path("missing"), get_log()).get_code(), ENOENT);
  EXPECT_EQ(verify_report(get_path("slices"), get_log()).get_code(), EISDIR);
}

TEST(ReportWriterTest, RetractionRemovesOnlyEarlierRecordsOfItsSubtreeAndTransfer) {
  const ReportFiles files;
  ReportWriter writer({files.get_report_path()});
  writer.begin_transfer("/first");
  writer.add_event(FileRecord{"scan/file"});
  writer.begin_transfer("/second");
  writer.add_event(FileRecord{.path = "scan/file", .error = "lost"});
  writer.add_event(FileRecord{"scan2/file"});
  writer.add_event(Retraction{"scan"});
  writer.add_event(FileRecord{"scan/file"});
  ASSERT_TRUE(writer.write_report(
      [](const ReportLine& line) { EXPECT_FALSE(line.record.error) << line.record.path; }));
  EXPECT_THAT(files.read_report(), ElementsAre(ReportLine{"/first", {"scan/file"}},
                                               ReportLine{"/second", {"scan2/file"}},
                                               ReportLine{"/second", {"scan/file"}}));
}

TEST(ReportWriterTest, NamesFailuresEvenIfReportCannotBeWritten) {
  const ReportFiles files;
  ReportWriter writer({files.get_path("missing/report")});
  writer.begin_transfer("/archive");
  writer.add_event(FileRecord{.path = "file", .error = "lost"});
  std::vector<std::string> failures;
  const Status status = writer.write_report(
      [&](const ReportLine& line) { failures.push_back(describe_failure(line)); });
  EXPECT_EQ(status.get_code(), ENOENT);
  EXPECT_THAT(failures, ElementsAre("failed: \"/archive/file\": lost"));
}

}  // namespace
}  // namespace mayfly
