# The old cluster's revocations refused the nodes of a restored one

Found by an independent model tester of the operator's tools. The new cluster's certificates had been issued in advance. The old cluster then renewed and revoked its nodes' certificates, which have the same names.
After the restore, a gateway that still had the file `revocations` rejected every node.

**Cause.** A revocation is a name and a time, and the file named no cluster.

**Fix.** The file has the cluster id. That of another cluster counts as empty, and `admin revoke` replaces it.

**Test.** `RevocationFilterTest.FileOfAnotherClusterIsIgnoredAndReplaced`.
