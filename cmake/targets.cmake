# Adds each subdirectory of `parent` that has a CMakeLists.txt.
function(mayfly_add_subdirectories parent)
  file(GLOB lists CONFIGURE_DEPENDS ${parent}/*/CMakeLists.txt)
  foreach(list IN LISTS lists)
    cmake_path(GET list PARENT_PATH directory)
    add_subdirectory(${directory})
  endforeach()
endfunction()

# It halves the time of a full build (journal/test-scheduling.md). It is off by default because it
# hides missing includes and slows a rebuild after a small edit. Configure again before each build.
option(MAYFLY_UNITY_BUILD "Compile several sources as one translation unit" OFF)
if(MAYFLY_UNITY_BUILD)
  find_package(Python3 REQUIRED)
  execute_process(COMMAND ${Python3_EXECUTABLE} ${PROJECT_SOURCE_DIR}/scripts/source_batches.py
                  OUTPUT_VARIABLE batch_definitions COMMAND_ERROR_IS_FATAL ANY)
  cmake_language(EVAL CODE "${batch_definitions}")
endif()

# With MAYFLY_UNITY_BUILD, compiles the sources that follow `target` in batches.
function(mayfly_batch_sources target)
  if(MAYFLY_UNITY_BUILD)
    set_target_properties(${target} PROPERTIES UNITY_BUILD ON UNITY_BUILD_MODE GROUP)
    foreach(source IN LISTS ARGN)
      cmake_path(RELATIVE_PATH source BASE_DIRECTORY ${PROJECT_SOURCE_DIR} OUTPUT_VARIABLE name)
      set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${batch_of_${name}})
    endforeach()
  endif()
endfunction()

# Compiles the sources that follow `library` again for `target`. The linker then omits their objects
# in `library`, which must therefore contain nothing else.
function(mayfly_override_sources target library)
  target_sources(${target} PRIVATE ${ARGN})
  set_source_files_properties(${ARGN} TARGET_DIRECTORY ${library}
                              PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
endfunction()

# Defines the library mayfly_<name> from the sources below the current directory, apart from
# *main.cc and *_test.cc. The remaining arguments are its public dependencies.
function(mayfly_add_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  list(FILTER sources EXCLUDE REGEX "(main|_test)\\.cc$")
  add_library(mayfly_${name} STATIC ${sources})
  mayfly_batch_sources(mayfly_${name} ${sources})
  # Include paths are relative to src, or elsewhere to the parent of the library's directory.
  set(include_root ${PROJECT_SOURCE_DIR}/src)
  cmake_path(IS_PREFIX include_root ${CMAKE_CURRENT_SOURCE_DIR} is_in_src)
  if(NOT is_in_src)
    cmake_path(GET CMAKE_CURRENT_SOURCE_DIR PARENT_PATH include_root)
  endif()
  target_include_directories(mayfly_${name} PUBLIC ${include_root})
  target_link_libraries(mayfly_${name} PUBLIC ${ARGN})
endfunction()

# Defines the GoogleTest executable <name>_test from the current directory's *_test.cc.
# The remaining arguments are its dependencies.
function(mayfly_add_test name)
  file(GLOB sources CONFIGURE_DEPENDS *_test.cc)
  add_executable(${name}_test ${sources})
  mayfly_batch_sources(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests/unit)
  target_link_libraries(${name}_test PRIVATE mayfly_support GTest::gmock GTest::gtest_main ${ARGN})
  string(COMPARE NOTEQUAL "${MAYFLY_SANITIZE}" "" is_sanitized)
  target_compile_definitions(${name}_test PRIVATE MAYFLY_IS_SANITIZED=${is_sanitized})
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60)
endfunction()
