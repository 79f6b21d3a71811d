// Calls that depend on symbol versions or on the dynamic loader.

#include <dlfcn.h>
#include <spawn.h>

#include <array>
#include <cstdlib>

#include "preload/store_fixture.h"

namespace mayfly {
namespace {

using Spawn = decltype(::posix_spawn);

/// Runs `program` with the argument "data" and with `output` as its standard output. Returns the
/// result of `spawn`.
int run_program(void* spawn, const char* program, int output) {
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_adddup2(&actions, output, STDOUT_FILENO);
  const std::array<const char*, 3> arguments = {program, "data"};
  int child = 0;
  const int error = reinterpret_cast<Spawn*>(spawn)(&child, program, &actions, nullptr,
                                                    const_cast<char**>(arguments.data()), environ);
  ::posix_spawn_file_actions_destroy(&actions);
  if (error == 0) ::wait(nullptr);
  return error;
}

TEST_F(StoreTest, RealpathAllocatesItsResult) {
  const FileDescriptor file = create_file("file");
  const std::string link = "/proc/self/fd/" + std::to_string(file.get());
  const std::unique_ptr<char, void (*)(void*)> path(::realpath(link.c_str(), nullptr), std::free);
  EXPECT_STREQ(path.get(), (directory / "file").c_str());
}

TEST_F(StoreTest, EachVersionOfPosixSpawnKeepsItsBehaviour) {
  store_file("script", "echo $1");
  ASSERT_EQ(::chmod("script", 0700), 0);
  for (const char* name : {"posix_spawn", "posix_spawnp"}) {
    const FileDescriptor output = create_file(name);
    // Only the older version passes a file without a "#!" line to the shell.
    EXPECT_EQ(run_program(::dlvsym(RTLD_DEFAULT, name, "GLIBC_2.2.5"), "./script", output.get()),
              0);
    EXPECT_EQ(run_program(::dlvsym(RTLD_DEFAULT, name, "GLIBC_2.15"), "./script", output.get()),
              ENOEXEC);
    EXPECT_EQ(load_on_peer(name), "data\n");
  }
}

TEST_F(StoreTest, PidfdSpawnPassesDescriptorsOrIsUnsupported) {
  void* const libc = ::dlopen("libc.so.6", RTLD_NOW);
  const bool is_supported = ::dlsym(libc, "pidfd_getpid") != nullptr;
  for (const char* name : {"pidfd_spawn", "pidfd_spawnp"}) {
    const FileDescriptor output = create_file(name);
    void* const spawn = ::dlsym(RTLD_DEFAULT, name);
    const int error = spawn != nullptr ? run_program(spawn, "/bin/echo", output.get()) : ENOSYS;
    EXPECT_EQ(error, is_supported ? 0 : ENOSYS);
    EXPECT_EQ(load_on_peer(name), is_supported ? "data\n" : "");
  }
}

TEST_F(StoreTest, LoaderSeesTheProgramAsItsCaller) {
  EXPECT_EQ(::dlsym(RTLD_NEXT, "fsync"), ::dlsym(RTLD_DEFAULT, "fsync"));
  // The file is in the preload library's directory, not in the program's.
  EXPECT_EQ(::dlopen("$ORIGIN/libmayfly_preload.so", RTLD_NOW), nullptr);
  EXPECT_NE(::dlerror(), nullptr);
  EXPECT_NE(::dlsym(::dlopen("libc.so.6", RTLD_NOW), "umask"), nullptr);
  EXPECT_EQ(::dlerror(), nullptr);
}

TEST_F(StoreTest, FunctionsFromTheHandleOfLibcWork) {
  run_in_child([&] {
    const FileDescriptor earlier = create_file("earlier", "a");
    void* const libc = ::dlopen("libc.so.6", RTLD_NOW);
    reinterpret_cast<decltype(&::umask)>(::dlsym(libc, "umask"))(0077);
    auto* const write_to = reinterpret_cast<decltype(&::write)>(::dlsym(libc, "write"));
    const FileDescriptor later = create_file("later", "a");
    EXPECT_EQ(write_to(earlier.get(), "b", 1), 1);
    EXPECT_EQ(write_to(later.get(), "b", 1), 1);
    ASSERT_EQ(::mkdir("child", 0777), 0);
  });
  EXPECT_EQ(load_on_peer("earlier") + load_on_peer("later"), "abab");
  EXPECT_EQ(std::filesystem::status("child").permissions(), std::filesystem::perms::owner_all);
}

TEST_F(StoreTest, DeeplyBoundLibraryCanUseDescriptors) {
  run_in_child([&] {
    const FileDescriptor file = create_file("file");
    ASSERT_NE(::dlopen("libm.so.6", RTLD_NOW | RTLD_DEEPBIND), nullptr);
    EXPECT_EQ(write_directly(file.get(), "data", 4), 4);
  });
  EXPECT_EQ(load_on_peer("file"), "data");
}

}  // namespace
}  // namespace mayfly
