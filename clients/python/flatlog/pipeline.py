"""Sends a list of requests to the leader, with the retry and reporting rules of docs/reference/protocol.md."""

import time
from collections.abc import Sequence
from dataclasses import dataclass
from typing import cast

from .completion import Completion
from .connection import NODE_ERRORS, Connection
from .errors import HandshakeError, ProtocolError
from .leader_link import RETRY_PAUSE_S, DeadlineError, LeaderLink
from .protocol import Reason, Reply, RequestType, Status, encode_request

# Requests for each write. The cluster commits one batch while the client encodes the next.
_SEND_BATCH_SIZE = 64


@dataclass
class Session:
    """A window of sequence numbers. Requests that need no session use one with `id` 0."""

    id: int
    window_size: int
    next_sequence: int = 1
    is_expired: bool = False


class Pipeline:
    """One call's requests. The request at `position` of `payloads` has the number `first_sequence + position`.

    A request has at most one attempt in flight. After a reply that calls for a retry, nothing is sent until all
    other attempts are answered. So retries keep their order, and a redirect makes no outcome unknown.
    """

    def __init__(self, link: LeaderLink, session: Session, request_type: RequestType, payloads: Sequence[bytes],
                 timeout_s: float, start_s: float | None = None) -> None:
        """The first timeout counts from `start_s` of time.monotonic(), by default now."""
        self._link = link
        self._session = session
        self._request_type = request_type
        self._payloads = payloads
        self._timeout_s = timeout_s
        self._deadline_s = (start_s or time.monotonic()) + timeout_s
        self._first_sequence = session.next_sequence
        # One element for each request that has a number; None while it is unfinished.
        self._completions: list[Completion | None] = []
        self._mark_position = 0
        self._in_flight: set[int] = set()
        self._to_retry: set[int] = set()
        self._possibly_appended: set[int] = set()
        self._redirect_id: int | None = None

    def run(self) -> list[Completion]:
        """Returns the completions in order. If the session expires, the requests never sent have none.

        The timeout restarts whenever a request finishes.
        """
        try:
            while self._mark_position < len(self._completions) or self._get_unsent_count():
                if time.monotonic() >= self._deadline_s:
                    self._abandon_after_timeout()
                elif (connection := self._link.connect(self._deadline_s)) is not None:
                    self._use_connection(connection)
        except HandshakeError as error:
            self._abandon_requests(_create_rejection(str(error)))
        except BaseException:
            # The next call must not get this one's replies or unsent bytes, even if a second signal interrupts close().
            connection, self._link.connection = self._link.connection, None
            if connection is not None:
                connection.close()
            raise
        return cast(list[Completion], self._completions)

    def _get_unsent_count(self) -> int:
        return 0 if self._session.is_expired else len(self._payloads) - len(self._completions)

    def _use_connection(self, connection: Connection) -> None:
        """Exchanges requests and replies until none is in flight."""
        try:
            self._send_requests(connection, sorted(self._to_retry))
            while self._in_flight:
                self._receive_replies(connection)
                if not self._to_retry:
                    self._send_requests(connection, [])
        except DeadlineError:
            self._link.abandoned_requests |= {
                (self._request_type, self._session.id, self._first_sequence + position) for position in self._in_flight
            }
        except NODE_ERRORS as error:
            self._link.report_failure(error)
        else:
            if self._redirect_id is not None:
                self._link.follow_redirect(self._redirect_id)
            elif self._to_retry:
                time.sleep(RETRY_PAUSE_S)
        self._possibly_appended |= self._in_flight
        self._to_retry |= self._in_flight
        self._in_flight.clear()
        self._redirect_id = None

    def _send_requests(self, connection: Connection, positions: list[int]) -> None:
        """Sends the retries at `positions`, then as many new requests as the window allows."""
        start = len(self._completions)
        new_count = min(self._get_unsent_count(), self._mark_position + self._session.window_size - start)
        positions += range(start, start + new_count)
        self._session.next_sequence += new_count
        self._completions += [None] * new_count
        self._to_retry.clear()
        self._in_flight.update(positions)
        request_type, session_id, first_sequence = self._request_type, self._session.id, self._first_sequence
        if request_type is RequestType.REGISTER_SESSION and positions:
            self._handle_replies(self._link.send_registration(connection, first_sequence, self._payloads[0]))
            self._advance_mark()
            return
        mark = first_sequence + self._mark_position if request_type is RequestType.COMMAND else 0
        payloads = self._payloads
        for offset in range(0, len(positions), _SEND_BATCH_SIZE):
            connection.send(b"".join([
                encode_request(request_type, session_id, first_sequence + position, mark, payloads[position])
                for position in positions[offset : offset + _SEND_BATCH_SIZE]
            ]))

    def _receive_replies(self, connection: Connection) -> None:
        # A retried registration is a new entry, so slow commits would outlast every attempt.
        may_probe = self._request_type is RequestType.REGISTER_SESSION
        replies = self._link.receive_replies(connection, self._deadline_s, may_probe=may_probe)
        retry_count = len(self._to_retry)
        self._handle_replies(replies)
        if len(replies) > len(self._to_retry) - retry_count:
            self._deadline_s = time.monotonic() + self._timeout_s
            self._link.report_success()
        self._advance_mark()

    def _handle_replies(self, replies: list[Reply]) -> None:
        # Enum member lookups and Completion's constructor would be most of this loop's time.
        ok, no_reason, create_tuple = Status.OK, Reason.NONE, tuple.__new__
        for reply_type, session_id, sequence, index, leader_id, status, reason, payload in replies:
            position = sequence - self._first_sequence
            if position not in self._in_flight or reply_type != self._request_type or session_id != self._session.id:
                raise ProtocolError(f"no request has type={reply_type} session_id={session_id} sequence={sequence}")
            if status == ok:
                self._completions[position] = create_tuple(Completion, (ok, index, payload, no_reason, ""))
            else:
                self._handle_refusal(position, status, reason, leader_id)
            self._in_flight.remove(position)

    def _handle_refusal(self, position: int, status_value: int, reason_value: int, leader_id: int) -> None:
        try:
            status, reason = Status(status_value), Reason(reason_value)
        except ValueError as error:
            raise ProtocolError(str(error)) from error
        if reason is Reason.SESSION_OF_OTHER_IDENTITY and self._request_type is RequestType.COMMAND:
            status = Status.SESSION_EXPIRED  # The certificate was replaced by one with another subject.
        if status is Status.SESSION_EXPIRED:
            self._session.is_expired = True
        if status is Status.OUTCOME_UNKNOWN:
            self._possibly_appended.add(position)

        if status in (Status.NOT_LEADER, Status.OUTCOME_UNKNOWN):
            self._redirect_id = leader_id
            self._to_retry.add(position)
        elif not self._may_be_applied(position):
            self._completions[position] = Completion(status, reason=reason)
        elif status is Status.BUSY:
            self._link.last_error = f"the leader is busy, reason={reason.name.lower()}"
            self._to_retry.add(position)
        else:
            detail = f"after an attempt of unknown outcome, the retry got status={status.name.lower()}"
            self._completions[position] = Completion(Status.OUTCOME_UNKNOWN, reason=reason, detail=detail)

    def _may_be_applied(self, position: int) -> bool:
        return self._request_type is RequestType.COMMAND and position in self._possibly_appended

    def _advance_mark(self) -> None:
        completions, position = self._completions, self._mark_position
        while position < len(completions) and completions[position] is not None:
            position += 1
        self._mark_position = position

    def _abandon_after_timeout(self) -> None:
        if rejection := self._link.describe_rejection():
            self._abandon_requests(_create_rejection(rejection))
        else:
            detail = f"after timeout_s={self._timeout_s:g}; {self._link.last_error}"
            self._abandon_requests(Completion(Status.NOT_LEADER, detail=detail))

    def _abandon_requests(self, refusal: Completion) -> None:
        """Finishes every remaining request. Precondition: no attempt is in flight."""
        unknown = Completion(Status.OUTCOME_UNKNOWN, detail=refusal.detail)
        for position in self._to_retry:
            self._completions[position] = unknown if self._may_be_applied(position) else refusal
        self._completions += [refusal] * (len(self._payloads) - len(self._completions))
        self._advance_mark()


def _create_rejection(detail: str) -> Completion:
    return Completion(Status.INVALID_REQUEST, reason=Reason.PERMISSION_DENIED, detail=detail)
