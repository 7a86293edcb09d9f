"""The card requests of the recorder's workload."""

import random
import time
from collections import deque
from collections.abc import Callable, Sequence

from card_model import BATCH_RETENTION_S, MAX_U32, CardOperation, CardRequest, Flag
from ledger_model import MAX_BALANCE, AccountStatus

ACCOUNT_COUNT = 100
# Only these accounts get amounts near the limit, which would end all declines for funds on the others.
LARGE_ACCOUNT_IDS = range(92, 98)
FLAG_RATES = {
    CardOperation.HOLD: {Flag.FORCE: 0.2, Flag.PARTIAL: 0.2},
    CardOperation.ADJUST: {Flag.FORCE: 0.3},
    CardOperation.POST: {Flag.FORCE: 0.6, Flag.PARTIAL: 0.2, Flag.FINAL: 0.4},
}
MESSAGES_PER_BATCH = 40


def choose_account_id(generator: random.Random) -> int:
    return int(ACCOUNT_COUNT * generator.random() ** 4)


def get_currency(account_id: int) -> int:
    return (840, 840, 0, 978)[account_id % 4]


class CardWorkload:
    """All gateways draw from one instance, so a repeat or reversal uses any session, and can overtake its original."""

    def __init__(self, generator: random.Random, get_time_s: Callable[[], float] = time.time) -> None:
        self.random = generator
        self.get_time_s = get_time_s
        # The account and hold id. The version 2 workload adds its holds too.
        self.hold_keys: deque[tuple[int, int]] = deque([(0, 1)], maxlen=100)
        self.messages: deque[CardRequest] = deque(maxlen=2000)
        self.overtaken_messages: deque[CardRequest] = deque()
        self.versions: dict[int, int] = {}
        self.row_count = 0
        self.batch_origin_time_s = 0

    def create_command(self) -> CardRequest:
        draw = self.random.random()
        if draw < 0.06:
            request = self._create_account_update()
        elif draw < 0.2:
            request = self._create_row()
        elif draw < 0.4 and self.messages:
            request = self._choose_message()
            if request.operation != CardOperation.ADJUST and self.random.random() < 0.5:
                request = request._replace(flags=request.flags | Flag.REVERSE)
            if not request.flags & Flag.PARTIAL and self.random.random() < 0.1:
                request = request._replace(flags=request.flags ^ Flag.FORCE)
        elif draw < 0.5 and self.overtaken_messages:
            request = self.overtaken_messages.popleft()
        else:
            request = self._create_message()
            self.messages.append(request)
            if request.operation != CardOperation.ADJUST and self.random.random() < 0.1:
                self.overtaken_messages.append(request)
                request = request._replace(flags=request.flags | Flag.REVERSE)
        return self._change_field(request) if self.random.random() < 0.04 else request

    def create_query(self) -> CardRequest:
        account_id, hold_id = self.random.choice(self.hold_keys)
        message = self._choose_message() if self.messages else self._create_message()
        query = self.random.choice((
            CardRequest(CardOperation.GET_ACCOUNT, account_id=choose_account_id(self.random)),
            CardRequest(CardOperation.GET_HOLD, account_id=account_id, hold_id=hold_id),
            CardRequest(CardOperation.GET_OUTCOME, origin_time_s=message.origin_time_s, message_id=message.message_id),
            CardRequest(CardOperation.GET_BATCH, message_id=self._get_row_id(self.random.randint(0, self.row_count))),
        ))
        return self._change_field(query) if self.random.random() < 0.02 else query

    def _choose_message(self) -> CardRequest:
        return self.messages[-1 - int(len(self.messages) * self.random.random() ** 4)]

    def _choose_amount(self, account_id: int) -> int:
        if account_id in LARGE_ACCOUNT_IDS:
            return self.random.choice((MAX_BALANCE - self.random.randrange(3), 2**62, 2**62 - 1, 1))
        return self.random.choice((0, 100, self.random.randrange(1000), self.random.randrange(20_000)))

    def _create_hold_id(self) -> int:
        """Returns an arbitrary id, or one of the three kinds that can be packed."""
        bits = self.random.getrandbits(128)
        time_ordered_id = int(self.get_time_s() * 10**9) << 64 | 0xF1A71D << 40 | bits % 2**40
        return self.random.choice((bits, bits >> 40, bits >> 40 << 40, time_ordered_id))

    def _choose_party_id(self) -> int:
        return self.random.choice(LARGE_ACCOUNT_IDS) if self.random.random() < 0.08 else choose_account_id(self.random)

    def _create_account_update(self) -> CardRequest:
        account_id = self._choose_party_id()
        version = self.versions[account_id] = self.versions.get(account_id, 1) + self.random.choice((0, 1, 1))
        status = self.random.choices(list(AccountStatus), weights=(8, 1, 1))[0]
        credit_limit = self.random.choice((0, self._choose_amount(account_id)))
        return CardRequest(
            CardOperation.SET_ACCOUNT, 0, get_currency(account_id), version, account_id, 0, credit_limit, 0, status
        )

    def _create_message(self) -> CardRequest:
        operation = self.random.choices(list(FLAG_RATES), weights=(4, 2, 4))[0]
        flags = sum(flag for flag, rate in FLAG_RATES[operation].items() if self.random.random() < rate)
        flags -= Flag.PARTIAL if flags & Flag.FORCE and flags & Flag.PARTIAL else 0
        account_id, hold_id = self.random.choice(self.hold_keys)
        if self.random.random() < (0.7 if operation == CardOperation.HOLD else 0.1):
            # Some hold ids are in use on several accounts.
            account_id, hold_id = self._choose_party_id(), self.random.choice((hold_id, self._create_hold_id()))
            self.hold_keys.append((account_id, hold_id))
        argument = self.random.choices((0, 1, 2, MAX_U32), weights=(1, 60, 39, 0.1))[0]
        if operation == CardOperation.POST:
            party_ids = LARGE_ACCOUNT_IDS if account_id in LARGE_ACCOUNT_IDS else range(12)
            candidate_ids = [each for each in party_ids if get_currency(each) == get_currency(account_id)]
            argument = self.random.choice([each for each in candidate_ids if each != account_id] or party_ids)
            hold_id = 0 if self.random.random() < 0.2 else hold_id
        # An outcome with a future origin delays the deletion of all later ones, so the lead is 1 s or is refused.
        offset_s = self.random.choices((0, -1, 1, -3, -700, 100), weights=(80, 10, 5, 3, 1, 1))[0]
        return CardRequest(
            operation, flags, get_currency(account_id), int(self.get_time_s()) + offset_s, account_id, hold_id,
            self._choose_amount(account_id), self.random.getrandbits(128), argument,
        )

    def _get_row_id(self, row_index: int) -> int:
        """Each row number is sent 4 times, since the gateways reorder the rows."""
        batch_index, message_index = divmod(row_index, MESSAGES_PER_BATCH)
        return (batch_index + 1) << 32 | message_index // 4 + 1

    def _create_row(self) -> CardRequest:
        if self.row_count % MESSAGES_PER_BATCH == 0:
            # Most batches are at the end of their retention, so they are deleted during the run.
            age_s = self.random.choices((0, BATCH_RETENTION_S - 2, BATCH_RETENTION_S), weights=(1, 16, 3))[0]
            self.batch_origin_time_s = int(self.get_time_s()) - age_s
        self.row_count += 1
        message = self._create_message()
        return message._replace(
            flags=message.flags | Flag.BATCH, message_id=self._get_row_id(self.row_count - 1),
            origin_time_s=self.batch_origin_time_s + self.random.randrange(2),
        )

    def _change_field(self, request: CardRequest) -> CardRequest:
        """The result is often malformed, or conflicts with an earlier message."""
        values: dict[str, Sequence[int]] = {
            "operation": list(CardOperation),
            "flags": range(64),
            "currency": (392, 1000) if request.operation != CardOperation.SET_ACCOUNT else (1000,),
            "account_id": (request.account_id + 1, ACCOUNT_COUNT),
            "hold_id": (0, 1),
            "amount": (1, MAX_BALANCE + 1),
            "message_id": (0, 1, 2**32),
            "argument": (request.account_id, 3, MAX_U32 + 1),
        }
        name = self.random.choice(list(values))
        return request._replace(**{name: self.random.choice(values[name])})
