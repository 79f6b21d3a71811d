# tests/cluster/preload/test_preload.py runs it against a live store. It is not sanitized, because a
# sanitizer's runtime replaces the same functions as the preload library.
file(GLOB sources CONFIGURE_DEPENDS *_test.cc)
add_executable(preload_test ${sources})
target_include_directories(preload_test PRIVATE ${PROJECT_SOURCE_DIR}/src ..)
target_compile_options(preload_test PRIVATE -fno-sanitize=all -U_FORTIFY_SOURCE -D_FORTIFY_SOURCE=2)
target_link_options(preload_test PRIVATE -fno-sanitize=all)
target_link_libraries(preload_test PRIVATE GTest::gtest_main)
add_dependencies(preload_test mayfly_preload)

# For tests/cluster/guest/guest_yama.py.
add_library(early_tracer MODULE early_tracer.cc)
target_compile_options(early_tracer PRIVATE -fno-sanitize=all)
target_link_options(early_tracer PRIVATE -fno-sanitize=all)
set_target_properties(early_tracer PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
