# Every daemon links these, used or not. The static archives contribute a few small objects, whereas
# loading libcrypto.so costs each process its relocations.
set(Boost_USE_STATIC_LIBS ON)
set(OPENSSL_USE_STATIC_LIBS ON)
find_package(Boost 1.81 REQUIRED COMPONENTS url)
find_package(OpenSSL REQUIRED COMPONENTS Crypto)

mayfly_add_library(s3 mayfly_fs mayfly_runtime absl::strings absl::time Boost::url EXPAT::EXPAT
                   OpenSSL::Crypto)
# The digest functions of this API level need no provider, whose initialization takes megabytes.
target_compile_definitions(mayfly_s3 PUBLIC OPENSSL_API_COMPAT=10101)
