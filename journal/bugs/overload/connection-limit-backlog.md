# Connections above `max_connections` waited for seconds, and so did `status`

Found by two independent model testers, of stress and of requests. With 2,000 sessions too many, `status` showed healthy
nodes as unreachable, and commands ended as `not_leader` after 5 s.

**Cause.** An agent with 32 excess connections took another from its listener only when the oldest was 50 ms old, and
the library redialed each closed one at once.

**Fix.** The agent always accepts. It closes an excess connection that has had its refusal or 50 ms, or else the oldest,
after answering what that one has sent. The library redials such connections one at a time, with 20 ms after each close,
and meanwhile finishes a refused session's requests with `busy`. An agent that is nearly full also gets no further
connections while another has room, so none runs out of slots below the limit.

**Cost.** When the limit is lifted, an event loop regains at most 1,000 refused connections per second and replica.

**Tests.** `ClientAgentTest.ExcessConnectionsAreRefusedAtOnceAndDelayNoAdminConnection`, `ClientConnectionLimitTest` and
`ConnectionTest.FullListenerIsSkippedUnlessAllAreFull`.
