"""Emulates a memory error in a node that the test has started."""

import re
import struct


def replace_credit_limit(process, account_id, credit_limit, new_credit_limit):
    """Changes the account's row of the 8-byte fields id, posted, held and credit_limit. Returns the row count."""
    pattern = re.compile(
        re.escape(struct.pack("<Q", account_id)) + b".{16}" + re.escape(struct.pack("<QIH", credit_limit, 1, 840)),
        re.DOTALL,
    )
    row_count = 0
    with open(f"/proc/{process.pid}/maps") as maps, open(f"/proc/{process.pid}/mem", "r+b", buffering=0) as memory:
        for addresses, permissions, *fields in map(str.split, maps.readlines()):
            start, end = (int(address, 16) for address in addresses.split("-"))
            if permissions != "rw-p" or end - start > 2**30:
                continue
            memory.seek(start)
            for match in pattern.finditer(memory.read(end - start)):
                memory.seek(start + match.start() + 24)
                memory.write(struct.pack("<Q", new_credit_limit))
                row_count += 1
    return row_count
