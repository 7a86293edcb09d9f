# A replica ignored its isolated CPUs

**Found by.** An independent model tester of the deployment guide.

**Cause.** The configured lists were compared with the inherited affinity mask. `isolcpus`, which `doctor` advises, removes its CPUs from that
mask, although a thread may still select them. The replica then silently became compact, or spun on other CPUs.

**Fix.** The lists are compared with what `sched_setaffinity` grants, which is the cpuset. Lists that do not fit are an error with `dedicated`,
and a warning with `auto`. Derived lists still come from the inherited mask.

**Rejected.** Adding only the CPUs of `/sys/devices/system/cpu/isolated`. systemd's `CPUAffinity=` in `system.conf` isolates CPUs in the same
way, and that file does not list them.

**Cost.** `taskset` no longer overrides configured lists; a cpuset still does.

**Tests.** `CpuMapTest.ConfiguredListsMayNameIsolatedCpus` and `CpusOutsideTheInheritedMaskAreDetectedAsIsolated`. No kernel was booted with `isolcpus`.
