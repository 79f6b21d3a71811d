# Input symlinks that leave the staged tree

## Problem

`raw/scan/frames.h5 -> ../../detector/frames.h5` resolves in the archive. With only `raw` staged in, it dangled in the store,
as after `rsync -a`, and HDF5 computed with zeros. An `--exclude` of a link's target has the same effect.

## Options

None was timed; they differ in what they get right.

| Option | Verdict |
|---|---|
| Fail the stage-in | Right, but refuses layouts that facilities really use. Kept for a link that cannot be translated |
| Copy the target, as `rsync --copy-unsafe-links` | A link to a directory can pull in the whole archive, and a stage-out would replace the link by a copy |
| An absolute target, and the original in the inode | Needs a field in each inode and import message, and `cp -P` within the store would lose it |
| **An absolute target that contains the original** | Chosen. `DIRECTORY/.//.//./TARGET` needs no state, and the kernel resolves its `..` as it does in the archive, also if `ARCHIVE_DIR` is a symlink |

rsync's separator `/./` would not do: `ln -s "$PWD/$path"` with a path from `find` produces it. An absolute input link that
has the longer separator gets a second one in front, so it too is staged out unchanged.

## Cases

- **A lexical test is wrong.** With `top -> ../..` inside the tree, `scan/deep/top/../detector` leaves it although it has one
  `..` after three names, and `shortcut/../../dark` may stay inside. So the check follows symlinks while a `..` remains.
- **Chains** need nothing: each link of the tree is translated by itself, and one outside is never copied.
- **Another staged tree.** The link stays relative if that leads to the store's copy of the same archive inode, so a job that
  mirrors the archive's layout keeps reading the store. With another layout, a relative target in the store could not hold the
  original text, so the link leads to the archive.
- **A link that dangles in the archive** stays as it is: the job may create its target in the store.
- **Checkpoints** are saved and restored verbatim. Their relative links were made in the store, and a file of the same name
  beside the checkpoint's directory must not capture them.
- **`--files-from`.** A node sees only its directory's part of the list, so the job carries a copy of up to 16 KiB. With a longer
  list every relative link leads to the archive, which gives the right bytes. `--retry` selects paths in the same way, but the
  other files are then in the store, so its links are treated as in a whole tree.
