"""Records the product's client library (docs/guide/c.md), archiver (docs/operations/backup.md) and audit
(docs/guide/audit.md)."""

import asyncio
import ctypes
import json
import math
import struct
import subprocess
import time
from pathlib import Path

from history import Attempt, History
from recording_client import Workload
from wire import MAX_WINDOW_SIZE, Reply, RequestType, Status

CLIENT_OPTIONS = struct.Struct("<8xqI44x")
COMPLETION = struct.Struct("<QQBBH12x64s")
POLL_CAPACITY = 4096
SUBMIT_QUERY = 1
SUBMIT_DEFERRED = 2
# The largest burst exceeds the uncommitted entries that a ring of 1 MiB admits, so the leader refuses a part of it.
BURST_SIZES = (1, 8, 30, 1000)
# The shorter timeouts end during an outage, when the library must tell a refusal from an unknown outcome.
TIMEOUTS_NS = (3_000_000, 100_000_000, 5_000_000_000)
AUDITED_ENTRY_COUNT = 300  # Before each listing.


class LibraryClient:
    """One session of libflatlog.so. Each submit is recorded as an Attempt, whose reply is the completion."""

    def __init__(self, library_path: Path, history: History, workload: Workload) -> None:
        self.history = history
        self.workload = workload
        self.library = ctypes.CDLL(str(library_path.resolve()))
        pointer, size, integer = ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int64
        self.library.flatlog_client_open.restype = pointer
        self.library.flatlog_client_submit.argtypes = (pointer, pointer, size, integer, integer, ctypes.c_uint32)
        self.library.flatlog_client_poll.argtypes = (pointer, pointer, size, integer)
        self.library.flatlog_client_close.argtypes = (pointer,)
        self.handle: int | None = None
        self.completions = ctypes.create_string_buffer(COMPLETION.size * POLL_CAPACITY)
        self.pending: dict[int, Attempt] = {}

    def submit_request(self, timeout_ns: int, flags: int) -> None:
        is_query = self.workload.random.random() < 0.1
        request_type = RequestType.QUERY if is_query else RequestType.COMMAND
        payload = self.workload.create_query() if is_query else self.workload.create_command()
        token = len(self.history.library_calls) + 1
        # Retries can reorder the calls, so each has its own connection_id.
        call = Attempt(0, -token, request_type, 0, 0, 0, payload, time.monotonic_ns())
        self.history.library_calls.append(call)
        flags |= SUBMIT_QUERY * is_query
        if reason := self.library.flatlog_client_submit(self.handle, payload, len(payload), token, timeout_ns, flags):
            call.reply = Reply(request_type, 0, token, 0, 0, Status.BUSY, reason, b"")
            call.reply_time_ns = call.send_time_ns
        else:
            self.pending[token] = call

    def poll_completions(self) -> None:
        count = self.library.flatlog_client_poll(self.handle, self.completions, POLL_CAPACITY, 0)
        data = memoryview(self.completions)[: count * COMPLETION.size]
        for token, index, status, reason, result_size_bytes, result in COMPLETION.iter_unpack(data):
            reply = Reply(0, 0, token, index, 0, status, reason, result[:result_size_bytes])
            if call := self.pending.pop(token, None):
                call.reply, call.reply_time_ns = reply, time.monotonic_ns()
            else:
                self.history.unsolicited_replies.append(reply)

    async def send_bursts(self, config_path: Path) -> None:
        options, random = CLIENT_OPTIONS.pack(10**9, MAX_WINDOW_SIZE // 8), self.workload.random
        while not self.handle:
            self.handle = await asyncio.to_thread(self.library.flatlog_client_open, bytes(config_path), options, None)
        while True:
            for burst_size in BURST_SIZES:
                timeout_ns, flags = random.choice(TIMEOUTS_NS), random.choice((0, SUBMIT_DEFERRED))
                for index in range(burst_size):
                    self.submit_request(timeout_ns, flags)
                    # The second half meets the limit that the library sets after the leader's first refusal.
                    if index >= burst_size // 2 and index % 100 == 0:
                        self.poll_completions()
                for _ in range(50):
                    self.poll_completions()
                    self.submit_request(timeout_ns, flags)
                    await asyncio.sleep(0.002)

    async def close_session(self) -> None:
        while self.pending:
            self.poll_completions()
            await asyncio.sleep(0.002)
        self.library.flatlog_client_close(self.handle)


class Archiver:
    """Kills and restarts `flatlog archive --allow-gap`. Some of its outages outlast a small log's retention."""

    def __init__(self, executable: Path, config_path: Path, directory: Path, history: History) -> None:
        self.command = [str(executable), "archive", f"--config={config_path}", f"--directory={directory}"]
        self.directory = directory
        self.history = history
        history.archive_files = {}

    async def _run_process(self, timeout_s: float, *options: str) -> None:
        with self.directory.with_suffix(".log").open("ab") as log:
            process = subprocess.Popen([*self.command, "--allow-gap", *options], stdout=log, stderr=log)
        deadline_s = time.monotonic() + timeout_s
        try:
            while process.poll() is None and time.monotonic() < deadline_s:
                await asyncio.sleep(0.02)
            if process.returncode:
                self.history.archiver_failures.append(f"exit status {process.returncode}; see {log.name}")
        finally:
            process.kill()
            process.wait()

    async def run_with_restarts(self, workload: Workload) -> None:
        while True:
            await self._run_process(workload.random.uniform(1, 15))
            await asyncio.sleep(workload.random.choice((0, 0, 4)))

    async def record_files(self) -> None:
        """Archives up to the history's final index, and adds the files to the history."""
        await self._run_process(math.inf, f"--to={self.history.final_index}")
        paths = (path for path in self.directory.iterdir() if path.suffix in (".entries", ".gap"))
        self.history.archive_files = {path.name: path.read_bytes() for path in paths}


class Auditor:
    """Reads listings, and the results before each. Both replay a snapshot, and either may fail during a fault."""

    def __init__(self, executable: Path, config_path: Path, history: History) -> None:
        self.executable = executable
        self.config_path = config_path
        self.history = history
        history.is_final_listing_missing = True

    async def _run_command(self, *arguments: str) -> bytes | None:
        process = await asyncio.create_subprocess_exec(
            self.executable, *arguments, f"--config={self.config_path}", stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
        )
        try:
            output, _ = await process.communicate()
        finally:
            if process.returncode is None:
                process.kill()
        return None if process.returncode else output

    async def _record_audit(self) -> bool:
        if not (listing := await self._run_command("ledger", "list")):
            return False
        self.history.listings.append(listing)
        last_index = int(json.loads(listing.splitlines()[-1])["index"])
        indexes = range(max(last_index - AUDITED_ENTRY_COUNT, 1), last_index + 1)
        if output := await self._run_command("tail", "--results", f"--from={indexes.start}", f"--to={last_index}"):
            self.history.result_tails.append((indexes, output))
        return True

    async def record_audits(self) -> None:
        while True:
            await asyncio.sleep(1)
            await self._record_audit()

    async def record_final_audit(self) -> None:
        while not await self._record_audit():
            await asyncio.sleep(0.1)
        self.history.is_final_listing_missing = False
