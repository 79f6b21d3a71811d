# Modes, groups and ACLs in the archive

## Problem

Stage-out created directories with 0700 and files with 0600, and set the store's mode at the end. On a
project directory that had three effects. An existing 2770 directory became 0755, which opened it to all
users and cleared setgid. The `chmod` of another user's directory failed the job. And the `chmod` of a
file set the mask and the bits for others, so a default ACL that admits no others had no effect.

## Applying the mode

The store's mode already has the application's umask applied. Only the mode argument of `mkdir` and
`open` lets the archive apply its own rules, whatever they are. The last option was built.

| Option | Assessment |
|---|---|
| Read the default ACL and compute the mode | NFSv4, GPFS and Lustre each expose something else, or nothing |
| Create with the mode, and add back the bits that the umask removed | The result does not show whether the umask or an ACL removed a bit |
| `umask(0)` for the whole daemon | Affects every log, socket and state file, now and later |
| **`unshare(CLONE_FS)` and `umask(0)` around the call** | Three cheap system calls, and the `chmod` of each file is gone |

One difference from a direct write remains. There, a default ACL replaces the umask, so 0666 with umask
022 gives a mask of `rw-`. The store has only 0644, and cannot tell that from a deliberate `chmod 644`.
Guessing from the daemon's umask would give the group a file that was made private on purpose under
umask 077. So the copy gets the narrower mask, and `umask 002` in the job gives the wider one.

## Read-only directories

A 0555 directory must be writable while it is filled, and a repeated attempt finds it existing.

| Option | Assessment |
|---|---|
| Remember who created it | The knowledge dies with the node |
| Remove the owner's bits wherever the store lacks them | Changes an existing 0755 directory |
| A marker file | Cannot be created together with the directory |
| **The sticky bit as the marker** | `mkdir` sets it atomically |

It mistakes only an existing sticky directory of the same user whose other bits are within those of a
read-only directory in the store. Using the marker for a pending setgid bit too was my first plan, but
3775 is a common mode of project directories. That bit is set right after `mkdir` instead.
