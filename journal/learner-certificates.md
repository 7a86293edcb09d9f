# Learners' certificates

**Problem.** A replica without a leader must follow one that was promoted after the end of its log. So it could not refuse a
learner or a spare, and such a key could write its log or report a false removal. [The earlier analysis](bugs/security/spare-key-reports-removal.md)
concluded that only a protocol for Byzantine faults separates the two. That was wrong: the CA is a party that everyone trusts, and it can sign the promotion.

| Option | Result |
|---|---|
| The administrator's key signs the promotion, and the new voter presents that in each handshake | Not built. It saves the operator a step, but needs a new handshake field, and storage for the signature that survives a lost disk. |
| `OU=learner`, which counts only until the receiver's log lists the sender as a voter | Not built. A key that leaked during the learner's time would become a voter's at the promotion. |
| **`OU=learner`, which never counts as a voter** | Chosen. The voter's certificate has a new key. |

`OU=peer` stays beside it, because every program of 0.3.0 requires that of a node that it dials.

Reading the code for other ways to a log found the fetcher: a replica that is behind takes committed entries from any member, or
from a connection that one offers. It now refuses a learner's certificate there too.

A new certificate applies only to new connections. Asking for a restart would have been simplest; instead a node closes its peer connections when
its own certificate stops being a learner's, and `promote` waits up to 2 s for that.

**Cost.** A replacement with TLS needs `--voter` on `issue-certificate`. Learners no longer relay the log or report removals. A voter that is given a
learner's certificate by mistake is ignored like one that is down, and the others log the remedy.

**What remains.** A leader must adopt a learner's higher term, or a learner that has seen a failed candidacy would refuse its entries for good. So the
key of a current learner can cause elections. Its commit notices can delay a recovery set; ignoring them would ignore evidence of old disks.

**Tests.** `SenderAuthorityTest`, `TlsTest.LearnerClosesItsPeerConnectionsOnceItHasAVoterCertificate`, `LearnerCertificateTest`.
