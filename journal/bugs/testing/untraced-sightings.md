# Sightings that did not recur

A model tried to repeat what earlier runs had seen once or twice. Nothing was changed, and the original runs remain untraced.

It ran `workloads/failover.toml` three times on `disk`, at a tenth of its rate and connections, with three compact replicas on six CPUs.
The host's load average was about 130 on 32 CPUs. All three verified. They say little about the full rate or dedicated threads.

| Sighting | Result |
|---|---|
| Commit gaps of 1.3 to 4.8 s on an overloaded host | The longest were 333, 94 and 156 ms, with one election for each fault of the leader. |
| A restarted replica needed over 8 s | A killed one needed 0.8 to 1.7 s. The workload also wipes one, which needed 6.1 to 9.3 s, so that may be what was seen. Of the 9.3 s, 6.6 s passed between the start of its repair and its snapshot download. |
| Page faults on hot threads | None in these rebuilds. The kernel migrated no page meanwhile, so [that suspect](../../follower-faults.md) remains. The sighting after an overload was not retried. |
| 48 failures of `net_test` | None in 56 runs of its 127 tests, four at once on two CPUs in a separate network namespace. |

Two more were only read:

- **The suppressed races in libcrypto.** OpenSSL's `ossl_x509v3_cache_extensions` skips its lock after an acquire load of `ex_cached`.
  ThreadSanitizer cannot see that load in an uninstrumented library, which fits the reports. No instrumented OpenSSL was built.
- **A takeover may sleep in `epoll_ctl`.** It can, if it adds or removes a connection while the stalled thread holds the kernel's mutex.
  The wait ends with that stall, which the agent's clients would see without takeover too. It changes no answer.
