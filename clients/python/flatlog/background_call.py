"""A blocking call that can outlast its caller's deadline."""

import contextlib
import threading
import time
from collections.abc import Callable
from queue import Empty, SimpleQueue
from typing import Generic, TypeVar

_Result = TypeVar("_Result")


class BackgroundCall(Generic[_Result]):
    """Unlike a concurrent.futures.Future, it has no lock that a signal handler's exception could leave held."""

    def __init__(self, function: Callable[[], _Result]) -> None:
        """Starts `function` on a daemon thread."""
        self.is_finished = False
        self._error: Exception | None = None
        self._finish_queue: SimpleQueue[None] = SimpleQueue()
        try:
            threading.Thread(target=self._run_function, args=(function,), name="flatlog-connect", daemon=True).start()
        except RuntimeError as error:
            if "new thread" not in str(error):
                raise
            self._run_function(function)  # An exit handler cannot start a thread.

    def wait_until_finished(self, deadline_s: float) -> bool:
        if not self.is_finished:
            with contextlib.suppress(Empty):
                self._finish_queue.get(timeout=min(max(deadline_s - time.monotonic(), 0), threading.TIMEOUT_MAX))
                self._finish_queue.put(None)  # For another waiting thread.
        return self.is_finished

    def get_result(self) -> _Result:
        """Returns or raises what the function did. Precondition: is_finished."""
        if self._error is not None:
            raise self._error
        return self._result

    def _run_function(self, function: Callable[[], _Result]) -> None:
        try:
            self._result = function()
        except Exception as error:
            self._error = error
        self.is_finished = True
        self._finish_queue.put(None)
