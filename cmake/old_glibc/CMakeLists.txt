# Links the installed files against the glibc 2.28 in MAYFLY_GLIBC_SYSROOT. The object files are
# those of any other build, so the packages have the code that the tests run
# (journal/installation.md). A function that glibc 2.28 lacks fails the link: call it through
# `syscall`, or define it in missing_symbols.cc.
if(NOT MAYFLY_GLIBC_SYSROOT)
  return()
endif()
set(library_directory ${MAYFLY_GLIBC_SYSROOT}/usr/lib64)
if(NOT EXISTS ${library_directory}/libc.so OR NOT MAYFLY_LINK_STATICALLY)
  message(FATAL_ERROR "MAYFLY_GLIBC_SYSROOT needs ${library_directory}/libc.so and "
                      "MAYFLY_LINK_STATICALLY=ON")
endif()

add_library(mayfly_old_glibc INTERFACE)
# The system's libfuse and libgcc_s refer to the system's glibc; a node loads other copies.
target_link_options(mayfly_old_glibc INTERFACE -B${library_directory} -L${library_directory}
                    LINKER:--sysroot=${MAYFLY_GLIBC_SYSROOT},--allow-shlib-undefined,--as-needed)
target_link_libraries(mayfly_old_glibc INTERFACE dl pthread rt)

add_library(mayfly_missing_symbols OBJECT missing_symbols.cc)
target_compile_options(mayfly_missing_symbols PRIVATE -fvisibility=hidden)

# Debian's shared libfuse needs glibc 2.34, so its static archive is linked into a shared library
# with the same symbol versions.
find_library(MAYFLY_FUSE_ARCHIVE libfuse3.a HINTS ${fuse3_LIBRARY_DIRS} REQUIRED)
cmake_path(REPLACE_EXTENSION MAYFLY_FUSE_ARCHIVE .so OUTPUT_VARIABLE system_library)
execute_process(COMMAND ${CMAKE_NM} --dynamic --defined-only ${system_library}
                OUTPUT_VARIABLE symbols COMMAND_ERROR_IS_FATAL ANY)
string(REGEX MATCHALL "FUSE_[0-9.]+" versions "${symbols}")
list(REMOVE_DUPLICATES versions)
set(version_script "")
foreach(version IN LISTS versions)
  string(REGEX MATCHALL " [a-z0-9_]+@+${version}\n" names "${symbols}")
  list(TRANSFORM names REPLACE "@.*" "")
  if(names)
    string(APPEND version_script "${version} { global: ${names}; local: *; };\n")
  else()
    string(APPEND version_script "${version} { };\n")
  endif()
endforeach()
file(CONFIGURE OUTPUT libfuse3.map CONTENT "${version_script}")
file(CONFIGURE OUTPUT empty.cc CONTENT "")

add_library(mayfly_bundled_fuse SHARED ${CMAKE_CURRENT_BINARY_DIR}/empty.cc)
target_link_libraries(mayfly_bundled_fuse PRIVATE
                      $<LINK_LIBRARY:WHOLE_ARCHIVE,${MAYFLY_FUSE_ARCHIVE}> mayfly_old_glibc)
target_link_options(mayfly_bundled_fuse PRIVATE -nostdlib++
                    LINKER:--no-undefined,--version-script=${CMAKE_CURRENT_BINARY_DIR}/libfuse3.map)
set_target_properties(mayfly_bundled_fuse PROPERTIES OUTPUT_NAME fuse3 SOVERSION 3)
