# glibc moved libdl and libpthread into libc by 2.34, under new symbol versions. The library
# links against stubs of the two, which are not installed. It then needs those libraries and their
# functions in any version, and loads with every glibc from 2.28 on.
function(mayfly_add_glibc_stub name soversion)
  set(source ${CMAKE_CURRENT_BINARY_DIR}/${name}_stub.cc)
  list(TRANSFORM ARGN REPLACE ".+" "extern \"C\" void \\0() {}\n" OUTPUT_VARIABLE definitions)
  string(JOIN "" definitions ${definitions})
  file(CONFIGURE OUTPUT ${source} CONTENT "${definitions}")
  # A module has no soname or search path of CMake's, so nothing loads it at run time.
  add_library(${name}_stub MODULE ${source})
  target_compile_options(${name}_stub PRIVATE -fno-sanitize=all)
  target_link_options(${name}_stub PRIVATE -fno-sanitize=all -nostdlib
                      LINKER:-soname,lib${name}.so.${soversion})
endfunction()

# Links `target` against the stubs that the remaining arguments name.
function(mayfly_link_glibc_stubs target)
  foreach(name IN LISTS ARGN)
    add_dependencies(${target} ${name}_stub)
    target_link_options(${target} PRIVATE
                        "LINKER:--push-state,--no-as-needed,$<TARGET_FILE:${name}_stub>,--pop-state")
  endforeach()
endfunction()

mayfly_add_glibc_stub(dl 2 dlerror dlsym dlvsym)
mayfly_add_glibc_stub(pthread 0 pthread_rwlock_timedrdlock pthread_rwlock_unlock
                      pthread_rwlock_timedwrlock pthread_sigmask pthread_testcancel)
