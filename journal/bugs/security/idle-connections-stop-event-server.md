# Idle connections ended an event server

**Found by.** An independent model tester of the event server.

**Symptom.** Under a descriptor limit of 1,024, which it accepted, 1,020 connections without a handshake made the writer fail with `EMFILE`.

**Cause.** The startup check asked for 1,024 descriptors, and the connection limits allow about 4,000. Replaced connections were not limited until
their threads ended.

**Fix.** The requirement is computed from the limits, and is 4,096, which is Linux's default hard limit. A port stops accepting while 32 replaced
connections are still open. With that limit, 3,000 connections to each port in turn left at most 1,108 descriptors open.

**Cost.** An instance does not start under a lower hard limit.

**Test.** `test_descriptor_limit_below_the_connection_limits_is_refused`.
