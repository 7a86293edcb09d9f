# Packaging

## Problem

One build has to serve `find_package`, FetchContent and a .deb, and each has to be shown to run a cluster.

## Decisions

- The modules are installed as the static libraries that they are, and five get public names. One merged archive would
  put the server into every client.
- The counting allocator was part of `flatlog_base`. A static library that defines `malloc` is pulled into any program
  that calls it, so it would have replaced the allocator of every gateway. It is now a library of its own, which only
  the server and the tests link.
- The systemd unit has a static user. `DynamicUser=yes` implies `RemoveIPC=yes`, which would delete the marker in
  /dev/shm at each restart.
- The .deb test extracts the package and runs the unit's command line. It needs no root and changes nothing on the host,
  but it does not run the maintainer scripts or systemd.
- The FetchContent test sets no build type, so it is the only unoptimized build in CI. Its first run found two classes
  named `flatlog::DialAttempt`: optimized builds inlined both destructors, and the unoptimized one crashed at exit.
