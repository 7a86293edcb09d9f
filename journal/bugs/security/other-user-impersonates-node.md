# Another local user could answer a plaintext cluster's clients

**Found by.** An independent model tester of earlier fixes.

**Symptom.** The user `nobody` listened on a stopped replica's port with a higher term, and approved a payment.

**Cause.** Only nodes checked the user at the other end of a connection.

**Fix.** Clients check it too. They accept their own user, root, and the owner of a configured `data_directory` or of
its nearest existing parent, so that root can still administer a cluster of a service user.

**Cost.** One netlink request for each plaintext connection. A client that cannot use `AF_NETLINK` needs TLS or
`insecure`.

**Tests.** `LocalUserTest.ClientAcceptsAnotherUserOnlyAsTheOwnerOfADataDirectory`.
