"""An exception, as from a signal handler, at every function entry and after every call of a built-in function."""

import itertools
import json
import os
import sys

import pytest
from scripted_node import make_config, serve_node
from test_retries import OK, ScriptedLeader
from test_subscription_failover import serve_entries

import flatlog
from flatlog import Client, Subscription
from flatlog.audit import AuditSubscription

PACKAGE_DIRECTORY = os.path.dirname(flatlog.__file__) + os.sep

pytestmark = pytest.mark.parametrize("error_type", [KeyboardInterrupt, TimeoutError])


class Interrupter:
    """Raises `error` once, at step `step_index` of the package's code."""

    def __init__(self, error, step_index):
        self.error = error
        self.remaining_step_count = step_index

    def call_until_returned(self, function):
        was_raised = self.remaining_step_count < 0
        sys.setprofile(self._count_step)
        try:
            result = function()
        except type(self.error) as error:
            assert error is self.error
            return function()
        finally:
            sys.setprofile(None)
        assert was_raised or self.remaining_step_count >= 0, "the exception was discarded"
        return result

    def _count_step(self, frame, event, _):
        frames = [frame, frame.f_back] if frame.f_globals["__name__"] == "contextlib" else [frame]
        if event in ("call", "c_return") and any(PACKAGE_DIRECTORY in each.f_code.co_filename for each in frames):
            if frame.f_code.co_name != "<genexpr>":  # Its finalizer also counts as a call, and ignores exceptions.
                self.remaining_step_count -= 1
                if self.remaining_step_count == -1:
                    raise self.error


def generate_interrupters(error_type):
    for step_index in itertools.count():
        yield (interrupter := Interrupter(error_type("from a signal handler"), step_index))
        if interrupter.remaining_step_count >= 0:
            assert step_index > 20
            return


def read_indexes(interrupter, subscription, read_batch):
    items = []
    while not subscription.is_finished:
        interrupter.call_until_returned(lambda: items.extend(read_batch(subscription)))
    return [item.log_index for item in items]


def test_client_stays_usable(error_type):
    with serve_node(ScriptedLeader(OK)) as node:
        for interrupter in generate_interrupters(error_type):
            with Client(make_config(node), timeout_s=60) as client:
                completions = interrupter.call_until_returned(lambda: client.execute_commands([b"a", b"b"]))
                assert [completion.result for completion in completions] == [b"a", b"b"]


@pytest.mark.parametrize("read_batch", [iter, Subscription.read_commands])
def test_subscription_has_no_gap(error_type, read_batch):
    with serve_node(serve_entries) as node:
        for interrupter in generate_interrupters(error_type):
            with Subscription(make_config(node), 1, 3) as subscription:
                assert read_indexes(interrupter, subscription, read_batch) == [2, 3]


@pytest.mark.parametrize("read_batch", [iter, AuditSubscription.read_events])
def test_audit_has_no_gap(error_type, read_batch, tmp_path, monkeypatch):
    monkeypatch.setattr("flatlog.audit._READ_SIZE_BYTES", 400)
    expiry = {"timestamp_ns": 1, "operation": "expiry", "account": 1, "hold_id": 7, "amount": 1, "deadline_ns": 1,
              "available": 1, "held": 0}
    text = "".join(json.dumps(expiry | {"index": index, "last_of_index": is_last}) + "\n"
                   for index, is_last in [(5, True), (6, False), (6, True), (9, True)])
    executable = tmp_path / "flatlog"
    executable.write_text(f"#!/bin/sh\nprintf '{text}'\necho '{json.dumps({'complete': True})}' >&2\n")
    executable.chmod(0o700)
    for interrupter in generate_interrupters(error_type):
        with AuditSubscription("cluster.toml", 1, 9, executable=executable) as subscription:
            assert read_indexes(interrupter, subscription, read_batch) == [5, 6, 6, 9]
            assert subscription.next_index == 10
