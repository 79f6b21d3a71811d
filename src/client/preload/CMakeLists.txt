include(glibc_stubs.cmake)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_library(mayfly_preload MODULE ${sources})
target_link_libraries(mayfly_preload PRIVATE mayfly_client)
mayfly_link_glibc_stubs(mayfly_preload dl pthread)
# It is loaded into programs that have no sanitizer runtime. libmayfly has the sanitized client.
target_compile_options(mayfly_preload PRIVATE -fno-sanitize=all)
target_link_options(mayfly_preload PRIVATE -fno-sanitize=all LINKER:--no-undefined
                    LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
# Link-time optimization would separate the `.symver` directives from their functions.
set_target_properties(mayfly_preload PROPERTIES INTERPROCEDURAL_OPTIMIZATION OFF
                      LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)
