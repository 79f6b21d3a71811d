# libFuzzer is part of Clang.
if(NOT CMAKE_CXX_COMPILER_ID STREQUAL "Clang")
  return()
endif()

# The parser and the codec are compiled again here, with coverage instrumentation.
add_executable(wire_fuzzer wire_fuzzer.cc)
mayfly_override_sources(wire_fuzzer mayfly_base ${PROJECT_SOURCE_DIR}/src/base/codec.cc)
mayfly_override_sources(wire_fuzzer mayfly_runtime
                        ${PROJECT_SOURCE_DIR}/src/runtime/tcp/frame_parser.cc)
target_compile_options(wire_fuzzer PRIVATE -fsanitize=fuzzer -O1)
target_link_options(wire_fuzzer PRIVATE -fsanitize=fuzzer)
target_link_libraries(wire_fuzzer PRIVATE mayfly_metadata mayfly_runtime_support)
add_test(NAME wire_fuzzer COMMAND wire_fuzzer -seed=1 -runs=300000 -max_len=256 -len_control=0)
