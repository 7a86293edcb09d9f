# Too many clients made a follower exit

**Found by.** An independent model tester of stress. The limit of epoll watches was a reviewer's lead.

**Symptom.** With the documented limit of descriptors and 1,800 clients, a follower that had to catch up stopped with
"epoll_create1 failed: Too many open files".

**Cause.** The acceptor took connections until EMFILE, and the failure to create a poller, or to add a connection to
one, was fatal.

**Fix.** The network counts its connections. It accepts none that would take the descriptors of the segments or 300
others, and closes a new client connection when fewer than 128 remain for the other channels. A connection that epoll
cannot watch reports itself as ready and closed, so each caller's existing path for a closed connection handles it. A
stream that gets no poller counts as a failed dial.

**Cost.** One atomic counter update per opened and closed connection.

**Tests.** `ResourceLimitTest`.
