# A store that is over 7/8 full keeps one copy of some shards after the loss of a default failure domain

State: open

- **Found by:** a review of the code (a model).
- **Symptom:** Computed for the nightly job, which needs 150 to 180 of 183 TB: losing one of eight domains leaves 160
  TB, and one of three 122 TB. New data then gets `ENOSPC`, and some shards keep one copy until files are deleted. No
  data is lost.
- **Cause:** Admission keeps back space for one node, not for a domain.
- **Fix:** None. Keeping back a domain would refuse jobs that fit. [The
  manual](../../docs/sizing.md#losing-a-failure-domain) says how to size the store; `status` does not say whether a
  domain would fit.
- **Test:** None: a store without space has no better outcome to expect.
