# Relays sent the holes of a sparse file as zeros

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 12 nodes read a file of 64 MiB with 4 KiB of data. They sent 348 MiB, and the later readers took 6 to 9 s on links of 100 Mbit/s.
- **Cause:** The block table stores a hole as zeros, and a [relay](../relay-reads.md) sent each block of its table.
- **Fix:** A relay omits blocks of zeros, since a missing block reads as zeros. The same readers send under 1 MiB, and take at most 0.45 s.
- **Test:** `RelayReadsTest.RelaysSendNoHoles`.
- **Cost:** A comparison for each relayed block, which ends at the first byte that is not zero.
- **Failed attempts:** None.
