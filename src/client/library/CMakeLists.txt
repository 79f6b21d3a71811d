file(GLOB client_sources CONFIGURE_DEPENDS *.cc)
list(FILTER client_sources EXCLUDE REGEX "/mayfly\\.cc$")

# The client runs inside applications, so it needs only libc and exports only what is marked. Each
# library compiles its own copy.
add_library(mayfly_client INTERFACE)
target_sources(mayfly_client INTERFACE ${client_sources})
target_include_directories(mayfly_client INTERFACE ${PROJECT_SOURCE_DIR}/src ${xxhash_INCLUDE_DIRS}
                           $<TARGET_PROPERTY:fmt::fmt,INTERFACE_INCLUDE_DIRECTORIES>)
target_compile_options(mayfly_client INTERFACE -fno-exceptions -fvisibility=hidden
                       -U_FORTIFY_SOURCE -U_GLIBCXX_ASSERTIONS)
target_link_libraries(mayfly_client INTERFACE Threads::Threads)
target_link_options(mayfly_client INTERFACE -nostdlib++ LINKER:--as-needed,-z,now,-z,nodelete)

add_library(mayfly_c_api SHARED mayfly.cc)
target_link_libraries(mayfly_c_api PRIVATE mayfly_client)
target_link_options(mayfly_c_api PRIVATE
                    LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
target_include_directories(mayfly_c_api INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src/client>)
set_target_properties(mayfly_c_api PROPERTIES OUTPUT_NAME mayfly SOVERSION ${PROJECT_VERSION_MAJOR}
                      PUBLIC_HEADER ${PROJECT_SOURCE_DIR}/src/client/mayfly.h
                      LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)
