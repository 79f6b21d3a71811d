mayfly_add_library(staging_support mayfly_simulator mayfly_staging GTest::gtest)
mayfly_add_test(staging mayfly_runtime mayfly_staging_support)
target_compile_definitions(
  staging_test PRIVATE MAYFLY_SAMPLE_REPORT="${CMAKE_CURRENT_SOURCE_DIR}/report_v1.jsonl")
