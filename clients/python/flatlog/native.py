"""Loads libflatlog.so, and declares the parts of flatlog.h that this package uses."""

import ctypes
import functools
import logging
import os
import struct
import sys
import weakref
from collections.abc import Callable
from ctypes import POINTER, c_bool, c_char, c_char_p, c_int32, c_int64, c_size_t, c_uint32, c_uint64, c_void_p
from enum import IntEnum
from pathlib import Path
from typing import Any

from .errors import ConfigError, FlatlogError

NO_TIMEOUT_NS = 2**63 - 1
# Signal handlers run between native calls. A signal that another thread receives does not end such a call.
MAX_WAIT_S = 0.02

CLIENT_LAZY = 1
CLIENT_NO_STANDBY = 2
CLIENT_BACKGROUND_POLL = 4
SUBMIT_QUERY = 1

# token, index, status, reason, result_size_bytes, result
COMPLETION = struct.Struct("=QQBBHIQ64s")
# index, timestamp_ns, session_id, sequence, payload, payload_size_bytes
EVENT = struct.Struct("=QqQQQ8xI76x")
# term, checksum
ENTRY_ID = struct.Struct("=QQ")

# MEMORY[address : address + size] copies bytes like ctypes.string_at, but without a foreign call.
MEMORY: Any = (c_char * sys.maxsize).from_address(0)

_LOGGER = logging.getLogger("flatlog")
_LOG_LEVELS = (logging.INFO, logging.WARNING, logging.ERROR)


class ErrorCode(IntEnum):
    OTHER = 1
    UNAVAILABLE = 2
    REJECTED = 3
    NOT_RETAINED = 4
    INDEX_BEYOND_LOG = 5
    LOG_CONFLICT = 6


class Error(ctypes.Structure):
    _fields_ = [("first_available_index", c_uint64), ("code", c_uint32), ("message", c_char * 2036)]


class LogMessage(ctypes.Structure):
    _fields_ = [("level", c_uint32), ("text", c_char * 1020)]


class ClientOptions(ctypes.Structure):
    _fields_ = [("certificate_name", c_char_p), ("connect_timeout_ns", c_int64), ("window_size", c_uint32),
                ("flags", c_uint32), ("reserved", c_uint32 * 10)]


class SubscriptionOptions(ctypes.Structure):
    _fields_ = [("first_index", c_uint64), ("last_index", c_uint64), ("unavailable_timeout_ns", c_int64),
                ("includes_results", c_uint32), ("start", c_uint32), ("previous_checksum", c_uint64),
                ("start_timestamp_ns", c_int64), ("archive_directories", POINTER(c_char_p)),
                ("certificate_name", c_char_p)]


class SubscriptionStatus(ctypes.Structure):
    _fields_ = [("commit_index", c_uint64), ("last_disconnect", c_char_p), ("unanswered_node_ids", POINTER(c_uint32)),
                ("unanswered_node_count", c_uint32), ("is_rejected", c_uint32), ("reserved", c_uint32 * 8)]


# The result type and the parameter types of each function.
_SIGNATURES: dict[str, tuple[type | None, list[type]]] = {
    "flatlog_capture_log_messages": (None, []),
    "flatlog_take_log_message": (c_bool, [POINTER(LogMessage)]),
    "flatlog_client_open": (c_void_p, [c_char_p, POINTER(ClientOptions), POINTER(Error)]),
    "flatlog_client_submit_batch":
        (c_int32, [c_void_p, c_char_p, c_void_p, c_size_t, c_uint64, c_int64, c_uint32, POINTER(c_size_t)]),
    "flatlog_client_expire_requests": (None, [c_void_p]),
    "flatlog_client_poll": (c_int32, [c_void_p, c_void_p, c_size_t, c_int64]),
    "flatlog_client_describe_cluster": (None, [c_void_p, POINTER(Error)]),
    "flatlog_client_close": (None, [c_void_p]),
    "flatlog_subscription_open": (c_void_p, [c_char_p, POINTER(SubscriptionOptions), POINTER(Error)]),
    "flatlog_subscription_read": (c_int64, [c_void_p, POINTER(c_void_p), c_int64, POINTER(Error)]),
    "flatlog_subscription_get_entry_ids": (c_void_p, [c_void_p]),
    "flatlog_subscription_get_status": (None, [c_void_p, POINTER(SubscriptionStatus)]),
    "flatlog_subscription_is_finished": (c_bool, [c_void_p]),
    "flatlog_subscription_get_next_index": (c_uint64, [c_void_p]),
    "flatlog_subscription_get_previous_checksum": (c_uint64, [c_void_p]),
    "flatlog_subscription_close": (None, [c_void_p]),
}


class Handle:
    """Owns a native client or subscription. `close` is idempotent, and also runs at garbage collection."""

    def __init__(self, address: int | None, error: Error, close: Callable[[int], None]) -> None:
        """The arguments are the results of an open function. Raises ConfigError if it has failed."""
        if address is None:
            raise ConfigError(decode_text(error.message))
        self.address = address
        self.close = weakref.finalize(self, close, address)
        self.close.atexit = False  # Daemon threads and later exit handlers may still use it.


def get_library_path() -> Path:
    """A wheel contains the library. In a checkout it is that of scripts/build.sh. FLATLOG_LIBRARY overrides both."""
    package_directory = Path(__file__).resolve().parent
    path = package_directory / "libflatlog.so"
    if not path.exists():
        path = package_directory.parent.parent.parent / "build/release/libflatlog.so"
    return Path(os.environ.get("FLATLOG_LIBRARY", path))


@functools.cache
def load_library() -> ctypes.CDLL:
    """Its calls release the global interpreter lock. Raises FlatlogError."""
    path = get_library_path()
    try:
        library = ctypes.CDLL(str(path))
        for name, (result_type, parameter_types) in _SIGNATURES.items():
            function = getattr(library, name)
            function.restype, function.argtypes = result_type, parameter_types
    except (OSError, AttributeError) as error:
        if isinstance(error, TimeoutError):  # From a signal handler.
            raise
        raise FlatlogError(f"cannot load {path}: {error}; in a checkout, run scripts/build.sh") from error
    library.flatlog_capture_log_messages()
    return library


def forward_log_messages() -> None:
    """Passes the library's messages to the logger. A callback would run on native threads, even during the exit."""
    message = LogMessage()
    while load_library().flatlog_take_log_message(message):
        _LOGGER.log(_LOG_LEVELS[message.level], "%s", decode_text(message.text))


def compute_wait_ns(remaining_s: float) -> int:
    """Returns the timeout of the next native call."""
    return int(max(0.0, min(remaining_s, MAX_WAIT_S)) * 1e9)


def encode_text(name: str, value: str | os.PathLike[str]) -> bytes:
    """Returns the parameter `name` as a C string."""
    data = os.fsencode(value)
    if b"\0" in data:
        raise ValueError(f"{name}={value!r} contains a NUL character")
    return data


def decode_text(data: bytes) -> str:
    return data.decode(errors="replace")
