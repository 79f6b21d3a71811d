#!/busybox sh
# shellcheck shell=sh
# The first process of a guest. Assembles its root file system and runs /run/exchange/command.
set -e
/busybox mkdir -p /bin /dev /host /disk /guest
/busybox --install -s /bin
mount -t devtmpfs none /dev
for module in /modules/*; do
  # A module for an instruction set that the CPU lacks refuses to load.
  insmod "$module" || true
done

share_options=trans=virtio,version=9p2000.L,msize=262144
mount -t 9p -o "$share_options,ro,cache=loose" host /host
mount -t ext4 /dev/vda /disk
mkdir /disk/upper /disk/work
mkdir -m 1777 /disk/scratch
mount -t overlay -o lowerdir=/host,upperdir=/disk/upper,workdir=/disk/work none /guest

cd /guest
mount -t proc none proc
mount -t sysfs none sys
mount -t cgroup2 none sys/fs/cgroup
mount -t fusectl none sys/fs/fuse/connections
echo '+memory +pids +cpu +cpuset' >sys/fs/cgroup/cgroup.subtree_control
mount -o move /dev dev
mkdir -p dev/pts dev/shm scratch
mount -t devpts none dev/pts
mount -t tmpfs none dev/shm
mount -t tmpfs -o mode=755 none run
mount -o bind /disk/scratch scratch
ln -s /proc/self/fd dev/fd
ln -s fd/0 dev/stdin
ln -s fd/1 dev/stdout
ln -s fd/2 dev/stderr
chmod 666 dev/fuse
mkdir run/exchange
mount -t 9p -o "$share_options" exchange run/exchange
hostname localhost
ip link set lo up

# With `panic=-1` and QEMU's `-no-reboot`, the exit of this process ends the guest.
exec switch_root /guest /bin/sh -c 'cd /run/exchange
  sh command </dev/null >output 2>&1
  echo $? >exit_code
  grep -qx 0 exit_code || { echo w >/proc/sysrq-trigger; dmesg | tail -n 300 >kernel_log; }'
