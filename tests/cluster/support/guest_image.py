"""Prepares the emulator, the kernel and the initial RAM disk of a guest from Debian's packages."""

import fcntl
import functools
import shutil
import subprocess
import tempfile
from pathlib import Path

from .system import REPOSITORY_DIRECTORY

KERNEL_SUITES = {"5.10": "bullseye", "6.1": "bookworm", "6.12": "trixie",
                 "6.12.57": "bookworm-backports"}
# From the other suites, a guest has the latest kernel.
PINNED_KERNEL_PACKAGES = {"bookworm-backports": "linux-image-6.12.57+deb12-amd64"}
# Debian 12's QEMU 7.2 can hang a kernel that patches its code while another processor runs it, as
# every boot does. That package only supplies the libraries.
EMULATOR_SUITE = "bookworm-backports"
EMULATOR_PACKAGES = ["qemu-system-x86", "qemu-system-data", "seabios"]
CACHE_DIRECTORY = REPOSITORY_DIRECTORY / "build/guest"
MODULES = ["virtio_pci", "virtio_blk", "9pnet_virtio", "9p", "crc32c_generic", "ext4", "overlay",
           "fuse", "nfsd", "nfsv4", "veth"]
KEYRING = "/usr/share/keyrings/debian-archive-keyring.gpg"
DOWNLOAD_TIMEOUT_SECONDS = 400


def run_tool(*command, **options):
    """Runs a command, which must succeed, and returns its standard output."""
    return subprocess.check_output(command, text=True, timeout=DOWNLOAD_TIMEOUT_SECONDS, **options)


def find_mirror():
    """Returns the URI from which this machine gets Debian 12."""
    sources = run_tool("apt-get", "indextargets", "--no-release-info", "--format",
                       "$(RELEASE) $(REPO_URI)")
    return dict(line.split() for line in sources.splitlines())["bookworm"]


def download_package_list(suite, directory):
    """Returns the options with which APT uses the list. Leaves this machine's lists unchanged."""
    (directory / "partial").mkdir()
    sources = directory / "sources.list"
    sources.write_text(f"deb [signed-by={KEYRING}] {find_mirror()} {suite} main\n")
    (directory / "lists").mkdir()
    settings = {
        "Dir::Etc::SourceList": sources,
        "Dir::Etc::SourceParts": "/dev/null",
        "Dir::State::Lists": directory / "lists",
        "Dir::State::Status": "/dev/null",
        "Dir::Cache": directory,
        "Acquire::Languages": "none",
        "APT::Sandbox::User": "root",
    }
    options = [f"--option={name}={value}" for name, value in settings.items()]
    run_tool("apt-get", *options, "update", "--error-on=any")
    return options


def download_kernel_package(suite, directory):
    """Returns the path of the package."""
    options = download_package_list(suite, directory)
    words = run_tool("apt-cache", *options, "depends", "linux-image-amd64").split()
    package = PINNED_KERNEL_PACKAGES.get(suite, words[words.index("Depends:") + 1])
    run_tool("apt-get", *options, "download", package, cwd=directory)
    return next(directory.glob("linux-image-*.deb"))


def extract_kernel(suite, directory, output_directory):
    """Writes `vmlinuz`, and the modules under names that sort in loading order."""
    root = directory / "root"
    run_tool("dpkg-deb", "--extract", download_kernel_package(suite, directory), root)
    if not (root / "lib").exists():
        (root / "lib").symlink_to("usr/lib")
    (release,) = (path.name for path in (root / "lib/modules").iterdir())
    run_tool("/sbin/depmod", "--basedir", root, release)
    commands = run_tool("/sbin/modprobe", "--config=/dev/null", f"--dirname={root}",
                        f"--set-version={release}", "--show-depends", "--all", *MODULES)
    paths = [line.split()[1] for line in commands.splitlines() if line.startswith("insmod")]
    (output_directory / "modules").mkdir(parents=True)
    for index, path in enumerate(dict.fromkeys(paths)):
        with open(output_directory / f"modules/{index:03}-{Path(path).name}", "wb") as module:
            subprocess.run(["xz", "--decompress", "--stdout", "--force", path], stdout=module,
                           check=True)
    shutil.copy(root / f"boot/vmlinuz-{release}", output_directory / "vmlinuz")


def extract_emulator(directory, output_directory):
    options = download_package_list(EMULATOR_SUITE, directory)
    run_tool("apt-get", *options, "download", *EMULATOR_PACKAGES, cwd=directory)
    for package in directory.glob("*.deb"):
        run_tool("dpkg-deb", "--extract", package, output_directory)


def prepare_cache_entry(name, extract):
    """Returns a directory that `extract(temporary_directory, output_directory)` creates once."""
    entry = CACHE_DIRECTORY / name
    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    with open(CACHE_DIRECTORY / f"{name}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not entry.exists():
            with tempfile.TemporaryDirectory(dir=CACHE_DIRECTORY) as directory_name:
                directory = Path(directory_name)
                extract(directory, directory / "output")
                (directory / "output").rename(entry)
    return entry


def prepare_kernel(version):
    """Returns the directory with `vmlinuz` and `modules`."""
    return prepare_cache_entry(f"linux-{version}",
                               functools.partial(extract_kernel, KERNEL_SUITES[version]))


def prepare_emulator():
    """Returns the command that runs QEMU with its own firmware."""
    prefix = prepare_cache_entry("qemu", extract_emulator) / "usr"
    return [prefix / "bin/qemu-system-x86_64", "-L", prefix / "share/qemu",
            "-L", prefix / "share/seabios"]


def write_initramfs(path, kernel_directory):
    """Writes an archive of BusyBox, the modules and guest_init.sh."""
    with tempfile.TemporaryDirectory() as name:
        root = Path(name)
        shutil.copytree(kernel_directory / "modules", root / "modules")
        shutil.copy("/bin/busybox", root)
        shutil.copy(Path(__file__).with_name("guest_init.sh"), root / "init")
        names = "".join(f"{entry.relative_to(root)}\n" for entry in root.rglob("*"))
        run_tool("/bin/busybox", "cpio", "-o", "-H", "newc", "-F", path, input=names, cwd=root)
