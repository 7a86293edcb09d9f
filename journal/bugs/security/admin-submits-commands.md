# An admin certificate submitted commands

**Found by.** An independent model tester of access control.

**Symptom.** With a state machine that names no command roles, a command on the admin channel was committed. With the
ledger, queries and registrations worked.

**Cause.** The admin channel served every client request, and only the ledger's command roles refused one.

**Fix.** Commands, queries and session requests need the role `client` on either channel.

**Cost.** One flag for each request on a connection.

**Tests.** `AccessTest.ClientAndAdminCertificatesSendOnlyTheirOwnRequests`, which has a row for each request type.
