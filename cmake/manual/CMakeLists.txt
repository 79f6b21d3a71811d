# Generates the man page and the bash completion from the definitions that parse the command line.
find_package(CLI11 REQUIRED)
mayfly_add_library(manual absl::strings CLI11::CLI11 fmt::fmt)

add_executable(generate_manual main.cc)
target_link_libraries(generate_manual PRIVATE mayfly_cli mayfly_manual)

set(outputs ${PROJECT_BINARY_DIR}/mayfly.1 ${PROJECT_BINARY_DIR}/mayfly.bash)
add_custom_command(OUTPUT ${outputs} COMMAND generate_manual ${outputs} DEPENDS generate_manual
                   VERBATIM)
add_custom_target(manual ALL DEPENDS ${outputs})
