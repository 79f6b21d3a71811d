# A GET that races with a close changes the ETag of an unchanged file

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** `If-Match` gives 412, in 1 of 300 races.
- **Cause:** It came with [the poll at the start of a download](s3-download-after-close-mixes-versions.md). A
  poll that removes a closed writer set a new ctime, in case that writer had unpublished overwrites.
- **Fix:** The ctime stays if a live writer replies that it has synced and reported all its writes.
- **Test:** `ObjectReaderTest.DownloadThatOvertakesACloseKeepsTheCtime`, which failed without the fix.
- **Cost:** None.
- **Failed attempts:** Comparing the serials of the last published write and the last sync did not pass
  the test: the two are numbered separately.
