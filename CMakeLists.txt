cmake_minimum_required(VERSION 3.25)

# GCC 12, Debian 12's default, destroys aggregate temporaries twice in co_await expressions.
if(NOT DEFINED CMAKE_CXX_COMPILER AND NOT DEFINED ENV{CXX})
  find_program(CMAKE_CXX_COMPILER NAMES clang++-19 c++)
endif()

project(mayfly VERSION 0.1.0 LANGUAGES CXX
        DESCRIPTION "A file store for one batch job, in the memory and disks of its nodes")

if((CMAKE_CXX_COMPILER_ID STREQUAL "GNU" AND CMAKE_CXX_COMPILER_VERSION VERSION_LESS 13) OR
   (CMAKE_CXX_COMPILER_ID STREQUAL "Clang" AND CMAKE_CXX_COMPILER_VERSION VERSION_LESS 17))
  message(FATAL_ERROR "Mayfly needs Clang 17 or GCC 13 at least, found ${CMAKE_CXX_COMPILER_ID} "
                      "${CMAKE_CXX_COMPILER_VERSION}. On Debian 12, install clang-19.")
endif()

option(MAYFLY_BUILD_TESTS "Build the test programs; all of them with MAYFLY_TEST_HOOKS" ON)
option(MAYFLY_TEST_HOOKS "Compile in the planted bugs and test switches, which unit tests need" OFF)
option(MAYFLY_LINK_STATICALLY "Link most libraries into the installed programs" ON)
set(MAYFLY_GLIBC_SYSROOT "" CACHE PATH "A glibc 2.28 to link the installed files against, or empty")
set(MAYFLY_SANITIZE "" CACHE STRING "Value for -fsanitize=, or empty for none")

include(cmake/compiler_options.cmake)
include(cmake/dependencies.cmake)
include(cmake/targets.cmake)
if(MAYFLY_LINK_STATICALLY)
  include(cmake/static_linking.cmake)
endif()

foreach(parent src src/client src/cluster src/frontend cmake benchmarks)
  mayfly_add_subdirectories(${parent})
endforeach()
if(MAYFLY_BUILD_TESTS)
  enable_testing()
  find_package(GTest REQUIRED)
  include(GoogleTest)
  if(MAYFLY_TEST_HOOKS)
    mayfly_add_subdirectories(tests)
    mayfly_add_subdirectories(tests/unit)
  else()
    # These have the programs that the cluster tests run.
    add_subdirectory(tests/unit/client)
    add_subdirectory(tests/unit/preload)
  endif()
endif()

include(cmake/install.cmake)
include(cmake/packages.cmake)
