# Adds each subdirectory of `parent` that has a CMakeLists.txt.
function(mayfly_add_subdirectories parent)
  file(GLOB lists CONFIGURE_DEPENDS ${parent}/*/CMakeLists.txt)
  foreach(list IN LISTS lists)
    cmake_path(GET list PARENT_PATH directory)
    add_subdirectory(${directory})
  endforeach()
endfunction()

# Defines the library mayfly_<name> from the sources below the current directory, apart from
# *main.cc and *_test.cc. The remaining arguments are its public dependencies.
function(mayfly_add_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  list(FILTER sources EXCLUDE REGEX "(main|_test)\\.cc$")
  add_library(mayfly_${name} STATIC ${sources})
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
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests/unit)
  target_link_libraries(${name}_test PRIVATE mayfly_support GTest::gmock GTest::gtest_main ${ARGN})
  string(COMPARE NOTEQUAL "${MAYFLY_SANITIZE}" "" is_sanitized)
  target_compile_definitions(${name}_test PRIVATE MAYFLY_IS_SANITIZED=${is_sanitized})
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60)
endfunction()
