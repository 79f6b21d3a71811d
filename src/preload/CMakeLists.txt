file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_library(mayfly_preload MODULE ${sources})
target_link_libraries(mayfly_preload PRIVATE mayfly_client ${CMAKE_DL_LIBS})
# It is loaded into programs that have no sanitizer runtime. libmayfly has the sanitized client.
target_compile_options(mayfly_preload PRIVATE -fno-sanitize=all)
target_link_options(mayfly_preload PRIVATE -fno-sanitize=all LINKER:--no-undefined)
set_target_properties(mayfly_preload PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)
