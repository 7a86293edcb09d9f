"""Forced captures and releases of holds that the ledger accepted get ids_full. --control turns packed holds off."""

import collections

from harness import Cluster, card, create_message, create_post, parse_arguments, report_result

RECORD_COUNT = 8192
arguments = parse_arguments(__doc__)
with Cluster({"max_card_records": RECORD_COUNT, "max_packed_holds": 0 if arguments.control else 100_000}) as cluster:
    cluster.start_all()
    cluster.create_accounts([1, 2])
    holds = [create_message(card.Operation.HOLD, 1, hold_id=card.derive_id(f"hold {number}"), amount=100)
             for number in range(RECORD_COUNT)]
    hold_ids = [
        hold.hold_id
        for hold, completion in zip(holds, cluster.commit_commands(holds))
        if card.decode_result(completion)
    ]
    assert len(hold_ids) > RECORD_COUNT // 8
    closes = [
        (
            create_post(1, 2, 100, hold_id=hold_id, flags=card.Flag.FORCE | card.Flag.FINAL)
            if number % 2
            else create_message(card.Operation.ADJUST, 1, hold_id=hold_id, amount=0)
        )
        for number, hold_id in enumerate(hold_ids)
    ]
    codes = collections.Counter(f"{close.operation.name} {card.decode_result(completion).code.name}".lower()
                                for close, completion in zip(closes, cluster.commit_commands(closes)))
    held = cluster.get_account(1).held
report_result(held == 0, f"held=0 after one forced capture or release of each of {len(hold_ids)} accepted holds",
              f"held={held} and {dict(codes)}")
