set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)

add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -Werror=unused-result
                    -Werror=return-type -g1 -fno-omit-frame-pointer)

if(NOT MAYFLY_TEST_HOOKS)
  add_compile_definitions(MAYFLY_OMIT_TEST_HOOKS)
endif()

if(MAYFLY_SANITIZE)
  add_compile_options(-O1 -fsanitize=${MAYFLY_SANITIZE} -fno-sanitize-recover=all)
  # The vptr check needs a free descriptor, so it fails in tests that exhaust them.
  add_compile_options(-fno-sanitize=vptr)
  add_link_options(-fsanitize=${MAYFLY_SANITIZE})
endif()

option(MAYFLY_CHECK_ODR "With GCC, fail a link that has two definitions of one type" OFF)
if(MAYFLY_CHECK_ODR)
  # GCC compares the types of all object files during link-time optimization.
  set(CMAKE_INTERPROCEDURAL_OPTIMIZATION ON)
  add_link_options(-Werror=odr -Werror=lto-type-mismatch)
  # Unoptimized code has no size estimates, so the default is one partition on one core.
  add_link_options(-flto-partition=1to1)
endif()

find_program(MAYFLY_CCACHE ccache)
if(MAYFLY_CCACHE)
  set(CMAKE_CXX_COMPILER_LAUNCHER ${MAYFLY_CCACHE})
endif()
