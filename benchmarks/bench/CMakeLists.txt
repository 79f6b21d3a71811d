# The benchmark links no library of the store, so that it treats every file system alike.
# It shares only the sources of the error type.
mayfly_add_library(bench absl::strings Boost::headers fmt::fmt nlohmann_json::nlohmann_json
                   PkgConfig::xxhash Threads::Threads)
target_include_directories(mayfly_bench PUBLIC ${PROJECT_SOURCE_DIR}/src)
target_sources(mayfly_bench PRIVATE ${PROJECT_SOURCE_DIR}/src/base/check.cc
                                    ${PROJECT_SOURCE_DIR}/src/base/result.cc)

find_package(CLI11 REQUIRED)
add_executable(mayfly-bench main.cc)
target_link_libraries(mayfly-bench PRIVATE mayfly_bench CLI11::CLI11)
