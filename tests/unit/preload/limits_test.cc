#include <sys/prctl.h>
#include <sys/resource.h>

#include <array>
#include <atomic>
#include <csignal>

#include "preload/store_fixture.h"

namespace mayfly {
namespace {

constexpr rlimit kSizeLimit = {10, RLIM_INFINITY};

TEST_F(StoreTest, FileSizeLimitShortensAndRefusesWrites) {
  run_in_child([] {
    static std::atomic<int> signal_count = 0;
    std::signal(SIGXFSZ, [](int) { ++signal_count; });
    const FileDescriptor sequential = create_file("sequential", "abcd");
    const FileDescriptor positioned = create_file("positioned");
    const FileDescriptor resized = create_file("resized");
    create_file("appended", "abcd");
    const FileDescriptor appended(::open("appended", O_WRONLY | O_APPEND));
    ASSERT_EQ(::setrlimit(RLIMIT_FSIZE, &kSizeLimit), 0);

    const std::array<int64_t, 8> results = {::write(sequential.get(), "efghijklm", 9),
                                            get_error(::write(sequential.get(), "n", 1)),
                                            ::pwrite(positioned.get(), "abcdefghij", 10, 0),
                                            get_error(::pwrite(positioned.get(), "k", 1, 10)),
                                            ::write(appended.get(), "efghijklm", 9),
                                            ::ftruncate(resized.get(), 10),
                                            get_error(::ftruncate(resized.get(), 11)),
                                            signal_count};
    // The limit also applies to the test's own output.
    const rlimit no_limit = {RLIM_INFINITY, RLIM_INFINITY};
    ASSERT_EQ(::setrlimit(RLIMIT_FSIZE, &no_limit), 0);
    EXPECT_EQ(results, (std::array<int64_t, 8>{6, EFBIG, 10, EFBIG, 6, 0, EFBIG, 3}));
  });
  for (const char* name : {"sequential", "positioned", "appended"}) {
    EXPECT_EQ(load_on_peer(name), "abcdefghij") << name;
  }
}

TEST_F(StoreTest, FileSizeLimitFromAnotherProcessTakesEffect) {
  const pid_t child = start_child([] {
    ::prctl(PR_SET_DUMPABLE, 0);
    ::alarm(60);
    const FileDescriptor file = create_file("file", "a");
    while (::pwrite(file.get(), "x", 1, 100) == 1) ::usleep(10'000);
  });
  while (load_file("file").empty()) ::usleep(1000);
  EXPECT_EQ(::prlimit(child, RLIMIT_FSIZE, &kSizeLimit, nullptr), 0);
  EXPECT_EQ(wait_for_child(child), -SIGXFSZ);
}

}  // namespace
}  // namespace mayfly
