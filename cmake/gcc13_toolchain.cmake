# conda-forge's GCC 13 (scripts/create-conda-environments.sh), with Debian's headers and libraries.
cmake_path(SET prefix NORMALIZE ${CMAKE_CURRENT_LIST_DIR}/../build/conda/gcc13)
set(CMAKE_CXX_COMPILER ${prefix}/bin/x86_64-conda-linux-gnu-g++)
set(CMAKE_LIBRARY_ARCHITECTURE x86_64-linux-gnu)
set(CMAKE_CXX_FLAGS_INIT
    "--sysroot=/ -idirafter /usr/include/x86_64-linux-gnu -B/usr/lib/x86_64-linux-gnu")
