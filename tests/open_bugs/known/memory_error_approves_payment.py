"""One flipped bit in the leader's account table approves a payment that the other replicas decline.

--control flips the bit in a follower.
"""

import time

from harness import CardLedger, Cluster, create_post, parse_arguments, report_result
from memory_fault import replace_credit_limit

from flatlog import RequestError

ACCOUNT_ID, CREDIT_LIMIT = 4_111_222_333, 1000
arguments = parse_arguments(__doc__)
with Cluster() as cluster:
    leader_id = cluster.start_all()
    cluster.create_accounts([ACCOUNT_ID, 2], credit_limit=CREDIT_LIMIT)
    ledger = CardLedger(cluster.open_client())
    time.sleep(1)
    node_id = leader_id % 3 + 1 if arguments.control else leader_id
    assert replace_credit_limit(cluster.processes[node_id], ACCOUNT_ID, CREDIT_LIMIT, CREDIT_LIMIT ^ 2**20)
    time.sleep(3)
    print("credit_limit of a query 3 s later:", ledger.get_account(ACCOUNT_ID).credit_limit)
    try:
        code = ledger.execute_command(create_post(ACCOUNT_ID, 2, 5000)).code.name.lower()
    except RequestError as error:
        code = str(error)
    time.sleep(3)
    posted = cluster.get_account(ACCOUNT_ID).posted
    print(cluster.read_log(node_id)[-500:])
report_result(
    code != "ok" or posted == -5000,
    "no `ok` for a payment that the cluster does not book",
    f"{code}, and then posted={posted}",
)
