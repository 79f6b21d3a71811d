mayfly_add_test(s3 mayfly_s3 mayfly_fixture)

if(CMAKE_CXX_COMPILER_ID STREQUAL "Clang")
  # The parsers are compiled again here, with coverage instrumentation.
  set(parsers body_decoder chunked_decoder conditions object request request_parser signature xml)
  list(TRANSFORM parsers REPLACE ".+" "${PROJECT_SOURCE_DIR}/src/frontend/s3/\\0.cc")
  add_executable(s3_fuzzer s3_fuzzer.cc ${parsers})
  target_compile_options(s3_fuzzer PRIVATE -fsanitize=fuzzer -O1)
  target_link_options(s3_fuzzer PRIVATE -fsanitize=fuzzer)
  target_link_libraries(s3_fuzzer PRIVATE mayfly_s3)
  file(GLOB seeds fuzz_seeds/*)
  list(JOIN seeds "," seeds)
  add_test(NAME s3_fuzzer COMMAND s3_fuzzer -seed=1 -runs=50000 -seed_inputs=${seeds})
endif()
