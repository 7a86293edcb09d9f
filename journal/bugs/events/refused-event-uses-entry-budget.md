# A refused event counted toward its entry's limit

**Found by.** An independent model tester of the client libraries.

**Symptom.** A publisher that replaced a refused value by 11 bytes was refused again.

**Cause.** The size was added before the check.

**Fix.** It is added afterwards.

**Test.** `BlockBuilderTest.LimitsOfOneEntryAreErrors`.
