# A renewal by root left files that the service could not read

Found by an independent model tester of the operator's tools.

**Symptom.** The node failed at its next start.

**Cause.** The replacement belonged to the caller, with mode 0600.

**Fix.** A file that root replaces keeps its owner, if root may change owners. Giving a new file its directory's owner was tried, and an independent model tester showed that it hands `ca.key` to the service's user. A related lead needs no change: a
power loss between the key and the certificate leaves a pair that does not match, but the command has not succeeded then. A
running process keeps its previous pair, a starting one names both files, and repeating the command repairs it.

**Tests.** `CertificatesTest.RenewalByRootKeepsTheOwner`.
