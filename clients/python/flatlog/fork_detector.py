"""Detects that an object was inherited from a parent process."""

import contextlib
import mmap
import os
import sys

_MADV_WIPEONFORK = 18


class ForkDetector:
    """Needs no os.register_at_fork hook, which does not run if a host program, such as uWSGI, forks in C."""

    def __init__(self) -> None:
        self.process_id = os.getpid()
        # A child in a new PID namespace can have its parent's process id. Linux gives every child zeros here.
        self._page = mmap.mmap(-1, mmap.PAGESIZE, mmap.MAP_PRIVATE)
        self._page[0] = 1
        if sys.platform == "linux":
            with contextlib.suppress(OSError):
                self._page.madvise(_MADV_WIPEONFORK)

    def has_forked(self) -> bool:
        return not self._page[0] or os.getpid() != self.process_id
