// A library that names its own process as the tracer when it is loaded, as MPI may name another.

#include <sys/prctl.h>
#include <unistd.h>

namespace {

[[gnu::constructor]] void name_tracer() { ::prctl(PR_SET_PTRACER, long{::getpid()}, 0L, 0L, 0L); }

}  // namespace
