"""The sender's roles reach the ledger over each transport, and decide reversals as the model does."""

import asyncio
import random
import time

import pytest
from card_model import CARD_RESULT, CardOperation, CardRequest, Flag, encode_card_request
from checker import Checker
from history import History
from ledger_model import Code
from local_cluster import TIMEOUT_S
from recorder import Recorder
from recording_client import Gateway
from small_cluster import start_cluster  # noqa: F401
from wire import ClusterFile, RequestType, Status

CARD_ID, ACQUIRER_ID, BANK_ID = ACCOUNT_IDS = (1, 2, 3)
POST_COUNT = 8


class AuthorizerFile(ClusterFile):
    def create_tls_context(self, name):
        return super().create_tls_context("gateway" if name == "client" else name)


def has_datagram_channel(gateway):
    channel = gateway.connections[gateway.leader_id].channel
    return channel and channel.is_confirmed


async def execute_requests(session, requests):
    """Sends the requests together, so that a connection's commands form a run. Returns their result codes."""

    async def execute_request(request):
        while not (reply := await session.execute_command(encode_card_request(request))) or reply.status == Status.BUSY:
            await asyncio.sleep(0.01)
        assert reply.status == Status.OK
        return CARD_RESULT.unpack(reply.payload)[0]

    return await asyncio.gather(*map(execute_request, requests))


async def record_history(cluster, datagram_fault_rate) -> History:
    recorder = Recorder(cluster.file, seed=1)
    operator = await recorder.open_session(recorder.create_gateway())
    connections = Gateway(AuthorizerFile(cluster.config_path), recorder.history, datagram_fault_rate)
    gateway = await recorder.open_session(connections)
    while datagram_fault_rate is not None and not has_datagram_channel(connections):
        await connections.retry_until_ok(RequestType.QUERY, encode_card_request(CardRequest(CardOperation.GET_ACCOUNT)))
    generator = random.Random(1)

    def create_post(account_id, counterparty_id, amount, flags=0):
        return CardRequest(CardOperation.POST, flags, 0, int(time.time()), account_id, 0, amount,
                           generator.getrandbits(128), counterparty_id)

    def create_reversals(posts):
        return [post._replace(flags=Flag.REVERSE) for post in posts]

    await execute_requests(operator, [CardRequest(CardOperation.SET_ACCOUNT, 0, 0, 1, each, 0, 1000 * (each == CARD_ID))
                                      for each in ACCOUNT_IDS])
    for counterparty_id, spender, expected_code in ((BANK_ID, gateway, Code.INSUFFICIENT_FUNDS),
                                                    (ACQUIRER_ID, operator, Code.OK)):
        posts = [create_post(CARD_ID, counterparty_id, 10) for _ in range(POST_COUNT)]
        assert set(await execute_requests(gateway, posts)) == {Code.OK}
        assert await execute_requests(spender, [create_post(counterparty_id, CARD_ID, 10 * POST_COUNT)]) == [Code.OK]
        assert set(await execute_requests(gateway, create_reversals(posts))) == {expected_code}
    for _ in range(30):
        posts = [create_post(*generator.sample(ACCOUNT_IDS, 2), 100, Flag.PARTIAL) for _ in range(2)]
        await execute_requests(gateway, posts)
        await execute_requests(operator, [create_post(*generator.sample(ACCOUNT_IDS, 2), 200, Flag.PARTIAL)])
        await execute_requests(generator.choice((gateway, gateway, operator)), create_reversals(posts))
    recorder.history.final_index = max(each.reply.log_index for each in recorder.history.attempts if each.reply)
    for node_id in cluster.file.replica_ids:
        assert await recorder.read_retained_log(node_id)
    return recorder.history


@pytest.mark.parametrize("datagram_fault_rate", [None, 0.0])
def test_gateway_reverses_its_posts_after_a_payout(start_cluster, datagram_fault_rate):  # noqa: F811
    cluster = start_cluster(tls="true")
    cluster.run("admin", "issue-certificate", "--name=gateway", "--role=authorizer")
    checker = Checker(asyncio.run(asyncio.wait_for(record_history(cluster, datagram_fault_rate), 4 * TIMEOUT_S)))
    assert [*checker.merge_streams(), *checker.check_log_chain(), *checker.check_results()] == []
    session_roles = {(entry.session_id, entry.withheld_roles) for entry, _ in checker.get_commands()}
    assert sorted(withheld_roles for _, withheld_roles in session_roles) == [0, 0b110]
