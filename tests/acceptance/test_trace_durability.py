"""When trace_durability.py considers a batch durable."""

import pytest

from trace_durability import Batch, Sync, Write, find_batch_sync


@pytest.mark.parametrize("flags_by_time_ns, file_syncs, expected_sync", [
    ({10: "DSYNC|WRITE"}, [], Sync(10, is_split=False)),
    ({10: "DSYNC|WRITE", 20: "DIRECT"}, [], Sync(10, is_split=False)),
    ({5: "DIRECT", 10: "DSYNC"}, [(6, 7)], Sync(10, is_split=False)),
    ({10: "DSYNC|WRITE", 20: "WRITE"}, [], None),
    ({10: "WRITE"}, [(9, 30)], None),
    ({10: "WRITE"}, [(11, 30)], Sync(30, is_split=True)),
    ({10: "WRITE", 40: "DIRECT"}, [(11, 30), (41, 50)], Sync(30, is_split=True)),
])
def test_only_reads_need_no_sync(flags_by_time_ns, file_syncs, expected_sync):
    writes = [Write(time_ns, 4096, flags.split("|")) for time_ns, flags in flags_by_time_ns.items()]
    assert find_batch_sync(Batch(0, 4096, range(1, 2)), writes, file_syncs) == expected_sync
