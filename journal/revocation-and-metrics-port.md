# Revocation

## Problem

0.1.2 revoked by replacing the CA, but a renewal kept its key. A node sends its certificate to anyone who connects, so
a leaked node key plus the new certificate was accepted as that node. The documented steps had never been run: they also
reset every role to `client`, and signed with the first CA in `ca.pem`, which is the old one.

## Options

| Option | Result |
|---|---|
| Revocation lists | Leave the other certificates in place. But every client library must read a fourth file, a list expires, and a leaked `ca.key` still needs a second procedure. Not built. |
| A `--new-key` flag | Leaves the unsafe behavior as the default. Not built. |
| Always a new key, and commands for the CA steps | One procedure for every leak. Built. |

A renewal now replaces two files. A process that reads between the two writes sees a mismatch, keeps its previous pair
and tries again, which is the same retry that loads a certificate once it becomes valid. `RevocationTest` takes the
commands from `docs/security.md`, so the page cannot drift from the product.

# The metrics port

cpp-httplib 0.11 reads a header line without limit (255 MiB from one request) and blocks a worker for each connection,
so four slow clients blocked `/livez`. More workers only raise that number.

libmicrohttpd has a fixed buffer for each connection and one epoll thread. Boost.Beast has the same limits, but needs an
accept loop and timers written here. libmicrohttpd's timeout counts only inactivity, and it stops accepting at its
connection limit, so clients that send a byte now and then could still hold every slot. A new connection therefore
replaces the oldest, as on the main port. The cost is a link to GnuTLS, which Debian's build pulls in and flatlog does
not use.
