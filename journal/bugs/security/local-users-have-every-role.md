# A local cluster gave every user of the host every role

Found by a model that read the documents against the defaults.

**Symptom.** Any user who could reach the loopback port could submit commands, act as an administrator or pose as a peer.

**Cause.** Plaintext on loopback had no authentication.

**Fix.** A node asks the kernel, through `NETLINK_SOCK_DIAG`, who owns the other end of each plaintext connection, and
accepts only its own user and root. It also checks the nodes that it dials, since anybody can bind the port of a stopped
replica. A closed socket shows user 0, so an owner counts only with an inode. TLS by default was rejected: it would leave
existing files open, and break every client that follows the plaintext protocol. The cost is one netlink request per
connection, off the hot path.

**Tests.** `LocalUserTest`.

An independent model tester of this fix found that a node in a sandbox without netlink dropped every connection silently. It now
refuses to start and names the cause (`LocalUserLookupTest`).
