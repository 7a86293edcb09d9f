"""Keeps an idle session from expiring."""

import threading

from .connection import Connector
from .leader_link import LeaderLink
from .pipeline import Pipeline, Session
from .protocol import RequestType, Status


def start_keep_alive(connector: Connector, session: Session, session_timeout_s: float) -> threading.Event:
    """Starts a daemon thread that runs until the returned event is set or `session` expires.

    It has its own connection, so it never delays the application's calls.
    """
    stop_event = threading.Event()
    threading.Thread(
        target=_send_keep_alives,
        args=(connector, session, session_timeout_s / 4, stop_event),
        name="flatlog-keep-alive",
        daemon=True,
    ).start()
    return stop_event


def _send_keep_alives(connector: Connector, session: Session, interval_s: float, stop_event: threading.Event) -> None:
    link = LeaderLink(connector)
    numbering = Session(session.id, window_size=1)
    while not stop_event.wait(interval_s) and not session.is_expired:
        [completion] = Pipeline(link, numbering, RequestType.KEEP_ALIVE, [b""], interval_s).run()
        if completion.status is Status.SESSION_EXPIRED:
            session.is_expired = True
    link.disconnect()
