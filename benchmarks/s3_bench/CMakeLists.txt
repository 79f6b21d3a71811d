# Like mayfly-bench, it links no library of the store, and so signs its requests itself.
find_package(CLI11 REQUIRED)
add_executable(mayfly-s3-bench main.cc s3_client.cc)
target_link_libraries(mayfly-s3-bench PRIVATE mayfly_bench absl::time CLI11::CLI11
                                              PkgConfig::sodium)
