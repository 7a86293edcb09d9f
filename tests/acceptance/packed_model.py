"""The packed rows of docs/internals/ledger-tables.md: which holds fit one, and the address that each gets."""

from collections import defaultdict

PARTITION_COUNT = 2**16
MULTIPLIER = 0x9E3779B97F4A7C15
MAX_PACKED_AMOUNT = 2**30 - 1
PACKED_DEADLINE_RANGE_S = 2**22
DAY_NS = 86_400 * 10**9


def has_packed_time(hold_id: int) -> bool:
    """Whether the id is packed as a time-ordered one."""
    return hold_id % 2**40 != 0 and 2**88 <= hold_id < 2**127 and hold_id >> 40 & 0xFFFFFF == 0xF1A71D


def is_near_deadline(hold_id: int, deadline_s: int) -> bool:
    return not has_packed_time(hold_id) or -50 * DAY_NS <= (hold_id >> 64) - deadline_s * 10**9 <= DAY_NS


def find_partition(account_rank: int, hold_id: int) -> int | None:
    """Returns None if the id has no packed form."""
    if has_packed_time(hold_id):
        number = hold_id >> 64 << 40 | hold_id % 2**40
    elif hold_id % 2**40 == 0:
        number = hold_id >> 40
    else:
        number = hold_id
        if number >= 2**88:
            return None
    total = ((number >> 16) + account_rank * MULTIPLIER) % 2**64
    return (number + ((total ^ total >> 32) * MULTIPLIER % 2**64 >> 48)) % PARTITION_COUNT


class Partitions:
    def __init__(self) -> None:
        self.used_counts: defaultdict[int, int] = defaultdict(int)
        self.freed_addresses: defaultdict[int, list[int]] = defaultdict(list)

    def has_space(self, partition: int, capacity: int) -> bool:
        return bool(self.freed_addresses[partition]) or self.used_counts[partition] * PARTITION_COUNT < capacity

    def take_address(self, partition: int) -> int:
        if self.freed_addresses[partition]:
            return self.freed_addresses[partition].pop()
        layer, offset = divmod(self.used_counts[partition], 16)
        self.used_counts[partition] += 1
        return (layer * PARTITION_COUNT + partition) * 16 + offset

    def free_address(self, address: int) -> None:
        self.freed_addresses[address // 16 % PARTITION_COUNT].append(address)
