# With 4 daemons on 3 hosts, the crash of one host stopped the store for good

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The host with two daemons crashed. All data was intact, and no lease was renewed again.
- **Cause:** That host had two of the four voters.
- **Fix:** Of three or more hosts, none keeps half of the voters: its last ones are left out.
- **Test:** `VotersTest.AnyTwoOfThreeDomainsHaveAMajority` in `tests/unit/membership`; run only with the fix.
- **Cost:** Five daemons, three of them on one host, have three voters instead of five.
