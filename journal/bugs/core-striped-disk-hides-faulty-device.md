# A healthy SSD hid the faults of another on the same node

State: fixed

- **Found by:** a review of the source (by a model), then unit tests with two simulated devices.
- **Symptom:** With several `--disk-dir`, a node whose second device could not read was reinstated, and one whose device
  returned wrong bytes was not retired. Their shards counted as protected, so one crash could lose data. Reads of a hung
  device waited 20 s instead of 5 s before they went to the other copy.
- **Cause:** A probe wrote one page, which could lie on any device. Any completed read counted as progress of all.
- **Fix:** A probe writes a page of each device, and stalls are counted for each device and direction.
- **Test:** `StripedStoreTest` in `tests/unit/storage`. Four of its six cases failed without the fix.
- **Cost:** One probe for each device.
