mayfly_add_library(simulator mayfly_checker mayfly_membership mayfly_node mayfly_support)
mayfly_add_test(simulator mayfly_simulator)

find_package(CLI11 REQUIRED)
add_executable(mayfly-simulator main.cc)
target_link_libraries(mayfly-simulator PRIVATE mayfly_simulator CLI11::CLI11)
