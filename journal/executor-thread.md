# The executor thread

## Problem

The targets are 4,000,000 commands/s with mixed sizes and 6,000,000/s with 64 bytes. After [command runs](command-runs.md), the leader's sequencer
saturated with over half of its time in applying. `docs/internals/architecture.md` describes the design that moves the state machine to another thread.
