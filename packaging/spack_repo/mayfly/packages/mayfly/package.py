"""The Spack recipe. See docs/installation.md."""

from pathlib import Path

from spack.package import conflicts, depends_on, license, requires, version
from spack_repo.builtin.build_systems.cmake import CMakePackage, generator


class Mayfly(CMakePackage):  # type: ignore[misc]
    """A file store for one batch job, in the memory and disks of its nodes."""

    # The repository that contains this recipe.
    git = Path(__file__).resolve().parents[5].as_uri()

    license("Apache-2.0")
    version("main", branch="main")
    generator("ninja")

    requires("platform=linux target=x86_64:")
    conflicts("%gcc@:12", msg="GCC 12 destroys temporaries twice in co_await expressions")
    conflicts("%clang@:16")

    depends_on("cxx", type="build")
    depends_on("cmake@3.25:", type="build")
    depends_on("pkgconfig", type="build")

    # The C++ libraries have the versions that the tests use.
    depends_on("abseil-cpp@20220623")
    depends_on("boost@1.81 +system +url")
    depends_on("cli11@2.1")
    depends_on("expat")
    depends_on("fmt@9.1")
    depends_on("isa-l@2.30:")
    # The utilities have a fusermount3 without the setuid bit, which would hide the system's.
    depends_on("libfuse@3.14: ~utils")
    depends_on("libsodium")
    depends_on("nlohmann-json@3.11:")
    depends_on("openssl@3")
    depends_on("spdlog@1.10")
    depends_on("xxhash@0.8:")

    def cmake_args(self) -> list[str]:
        return [
            self.define("MAYFLY_BUILD_TESTS", False),
            self.define("MAYFLY_LINK_STATICALLY", False),
        ]
