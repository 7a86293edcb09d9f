"""Passes lists of requests through the window of a native client."""

import ctypes
import io
import time
from array import array
from collections.abc import Callable, Iterable
from itertools import accumulate
from typing import NamedTuple, cast

from . import native
from .completion import Completion
from .config import ConfigSource, call_with_config_path
from .errors import FlatlogError
from .protocol import MAX_PAYLOAD_BYTES, Reason, Status

_POLL_CAPACITY = 256
_REASONS = {reason.value: reason for reason in Reason}


class Batch(NamedTuple):
    """Request i consists of the bytes from offsets[i] to offsets[i + 1]."""

    data: bytes
    offsets: "array[int]"


def create_batch(requests: Iterable[bytes]) -> Batch:
    """Raises TypeError or ValueError for an invalid request."""
    payloads = list(requests)
    for payload_type in set(map(type, payloads)):
        if not issubclass(payload_type, bytes):
            raise TypeError(f"a command or query has type {payload_type.__name__}, expected bytes")
    stream = io.BytesIO()  # bytes.join would allocate 80 bytes per request.
    sizes_bytes = list(map(stream.write, payloads))
    if (size_bytes := max(sizes_bytes, default=0)) > MAX_PAYLOAD_BYTES:
        raise ValueError(f"a command or query has {size_bytes} bytes; the limit is {MAX_PAYLOAD_BYTES}")
    return Batch(stream.getvalue(), array("Q", accumulate(sizes_bytes, initial=0)))


class Pipeline:
    """A native client, whose tokens are indexes into the list of the current call. Not thread-safe."""

    def __init__(self, config: ConfigSource, identity: str, window_size: int) -> None:
        self._library = library = native.load_library()
        options = native.ClientOptions(
            certificate_name=native.encode_text("identity", identity), window_size=window_size,
            flags=native.CLIENT_LAZY | native.CLIENT_NO_STANDBY | native.CLIENT_BACKGROUND_POLL)
        error = native.Error()
        open_client: Callable[..., int | None] = library.flatlog_client_open
        address = call_with_config_path(config, lambda path: open_client(path, options, error))
        self.handle = native.Handle(address, error, library.flatlog_client_close)
        self._buffer = ctypes.create_string_buffer(_POLL_CAPACITY * native.COMPLETION.size)
        self._buffer_view = memoryview(self._buffer).cast("B")
        self._accepted_count = ctypes.c_size_t()
        self._may_have_requests = False

    def execute_requests(self, batch: Batch, flags: int, timeout_s: float) -> list[Completion]:
        """Returns the completions in order. The timeout restarts whenever a request finishes."""
        if self._may_have_requests:  # A second exception has interrupted the cleanup below.
            self._discard_requests()
        try:
            self._may_have_requests = True
            completions = self._exchange_requests(batch, flags, timeout_s)
            self._may_have_requests = False
        except BaseException:
            self._discard_requests()
            raise
        native.forward_log_messages()
        return completions

    def _exchange_requests(self, batch: Batch, flags: int, timeout_s: float) -> list[Completion]:
        data, offsets = batch
        offsets_address, request_count = offsets.buffer_info()[0], len(offsets) - 1
        completions: list[Completion | None] = [None] * request_count
        submitted_count = finished_count = polled_count = 0
        deadline_s = time.monotonic() + timeout_s
        while True:
            wait_s = deadline_s - time.monotonic()
            if submitted_count < request_count:
                # The next iteration submits what the library refuses, so a call waits in an overload. With
                # FLATLOG_CLIENT_WAIT_IN_OVERLOAD, a leader with many clients would refuse most of a batch instead.
                reason = self._library.flatlog_client_submit_batch(
                    self.handle.address, data, offsets_address + submitted_count * offsets.itemsize,
                    request_count - submitted_count, submitted_count, native.NO_TIMEOUT_NS, flags, self._accepted_count)
                if reason < 0:
                    raise FlatlogError(native.decode_text(self._describe_cluster().message))
                submitted_count += self._accepted_count.value
            # After the submit, so that the cluster commits the next requests meanwhile.
            self._decode_completions(polled_count, completions)
            if finished_count == request_count:
                return cast(list[Completion], completions)
            polled_count = self._poll_completions(native.compute_wait_ns(wait_s))
            finished_count += polled_count
            if polled_count > 0:
                deadline_s = time.monotonic() + timeout_s
            elif refusal := self._find_refusal(deadline_s, timeout_s):
                self._expire_requests(completions, refusal)
                return [completion or refusal for completion in completions]

    def _poll_completions(self, wait_ns: int) -> int:
        count: int = self._library.flatlog_client_poll(self.handle.address, self._buffer, _POLL_CAPACITY, wait_ns)
        if count < 0:
            raise FlatlogError(native.decode_text(self._describe_cluster().message))
        return count

    def _decode_completions(self, count: int, completions: list[Completion | None],
                            refusal: Completion | None = None) -> None:
        # Enum member lookups and Completion's constructor would be most of this loop's time.
        ok, no_reason, create_tuple = Status.OK, Reason.NONE, tuple.__new__
        records = native.COMPLETION.iter_unpack(self._buffer_view[: count * native.COMPLETION.size])
        for token, index, status, reason, size_bytes, long_size_bytes, long_address, result in records:
            if status:
                completions[token] = _create_failure(Status(status), _REASONS.get(reason, no_reason), refusal)
            elif long_size_bytes:
                completions[token] = Completion(ok, index, native.MEMORY[long_address : long_address + long_size_bytes])
            else:
                completions[token] = create_tuple(Completion, (ok, index, result[:size_bytes], no_reason, ""))

    def _find_refusal(self, deadline_s: float, timeout_s: float) -> Completion | None:
        """If the call must end, returns the completion of its requests that were not applied."""
        native.forward_log_messages()
        error = self._describe_cluster()
        message = native.decode_text(error.message)
        if error.code == native.ErrorCode.REJECTED:
            return Completion(Status.INVALID_REQUEST, reason=Reason.PERMISSION_DENIED, detail=message)
        if time.monotonic() >= deadline_s:
            return Completion(Status.NOT_LEADER, detail=f"after timeout_s={timeout_s:g}; {message}")
        return None

    def _describe_cluster(self) -> native.Error:
        error = native.Error()
        self._library.flatlog_client_describe_cluster(self.handle.address, error)
        return error

    def _expire_requests(self, completions: list[Completion | None], refusal: Completion) -> None:
        self._library.flatlog_client_expire_requests(self.handle.address)
        while count := self._poll_completions(0):
            self._decode_completions(count, completions, refusal)

    def _discard_requests(self) -> None:
        self._library.flatlog_client_expire_requests(self.handle.address)
        while self._library.flatlog_client_poll(self.handle.address, self._buffer, _POLL_CAPACITY, 0) > 0:
            pass
        self._may_have_requests = False


def _create_failure(status: Status, reason: Reason, refusal: Completion | None) -> Completion:
    """`refusal` is set if the call has expired the request."""
    if status is Status.OUTCOME_UNKNOWN and reason is Reason.NONE:
        detail = refusal.detail if refusal else "after an attempt of unknown outcome, the retry was refused"
        return Completion(status, reason=reason, detail=detail)
    return refusal if refusal and status is Status.NOT_LEADER else Completion(status, reason=reason)
