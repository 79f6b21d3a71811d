add_subdirectory(checker)

mayfly_add_library(simulator mayfly_checker mayfly_membership mayfly_node mayfly_support)
mayfly_add_test(simulator mayfly_simulator)
string(COMPARE NOTEQUAL "${MAYFLY_SANITIZE}" "" is_sanitized)
target_compile_definitions(simulator_test PRIVATE MAYFLY_IS_SANITIZED=${is_sanitized})

find_package(CLI11 REQUIRED)
add_executable(mayfly-simulator main.cc)
target_link_libraries(mayfly-simulator PRIVATE mayfly_simulator CLI11::CLI11)
