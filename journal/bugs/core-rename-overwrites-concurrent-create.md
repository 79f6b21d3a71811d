# A rename to a new name could overwrite an entry that was created during its decision

State: fixed

- **Found by:** a review of the code (a model). It was not observed on real daemons.
- **Symptom:** By the code, `RENAME_NOREPLACE` replaced a file that another node had just created, and the replaced inode was
  never freed. It needed a longer target name, and a primary that had to ask its backup for space.
- **Cause:** No latch protects an absent entry, and the handler of `LinkEntry` suspended after it had found the name free.
- **Fix:** The handler reads the entry again after its last suspension, and has the request repeated if it exists.
- **Test:** `TransactionRuleTest.RenameNoticesATargetThatIsCreatedDuringItsDecision`.
- **Cost:** None.
