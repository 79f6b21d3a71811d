# Bytes that `O_DIRECT` or `process_vm_writev` puts into a mapping vanish if its page is dropped meanwhile

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** silent loss in most runs while the node shortens the file, in 9 of 20 while it maps the file,
  and now and then while any node writes the same page. [The manual](../../docs/semantics.md#mappings) lists
  the events. A `read` from the same mount is safe. This is a regression of the page cache correction. Before
  it, a transfer survived a write to the same page, a truncate beyond the mapping, another node's extension
  and another `mmap`.
- **Cause:** `invalidate_inode_pages2` drops pinned pages, and the daemon sees neither the pin nor the
  transfer. `fuse_do_setattr`, `fuse_file_mmap` and `fuse_direct_io` call it themselves.
- **Fix:** partial. A pinned page is dirty, so a writeback precedes its drop. The daemon then splices it into a
  socket, which keeps a reference, and later stores what has changed in the dropped page. For preloaded
  processes, neither a further `mmap` nor another node's extension [drops the pages](../direct-descriptors.md) any more,
  unless, in the direct mode, the file gets its first page during that `mmap`. A write to the same page and a shortening still do. Open: a page beyond
  the last 4 to 16 MiB of writebacks; before Linux 6.16, a page that is dropped before its writeback arrives
  (seen on 6.1 with a local truncate); and a page that was read again during the transfer lacks the bytes until
  `msync`, an unlock or `close`.
- **Test:** `tests/cluster/semantics/test_posix_pinned_pages.py`. Its expected failures show the open cases:
  `test_transfer_survives_large_writebacks`, `test_replaced_page_shows_a_transfer_before_msync` and, before Linux 6.16,
  `test_transfer_survives_changes`.
  `test_further_mapping_drops_no_page` and `test_remote_extension_drops_no_page` of
  `tests/cluster/preload/test_direct_descriptors.py` have the two fixed events.
- **Cost:** a copy and a comparison of each written page, and up to 16 MiB outside `--memory`. Not measured.
- **Failed attempts:** the old design, patching pages and replying to a truncate with the old size prevented
  most cases, and corrupted plain writes; see [the page cache correction](../page-cache-correction.md). While
  a truncate is pending, `FUSE_I_SIZE_UNSTABLE` keeps the size from being lowered in the same way. An error
  needs knowledge of the pin. Reasoned and rejected: `POSIX_FADV_DONTNEED` keeps every mapped page, pinned or not;
  `/proc/vmstat` counts pins only for the whole machine, so registered RDMA memory would fail every writeback; and keeping
  the records of dropped pages longer only moves the bound.
- **Evidence:** Linux 6.12, `mm/truncate.c`: `invalidate_complete_folio2` checks no reference count.
