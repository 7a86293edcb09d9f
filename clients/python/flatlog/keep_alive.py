"""Keeps an idle session from expiring."""

import threading
from queue import Empty, SimpleQueue

from .leader_link import LeaderLink
from .pipeline import Pipeline, Session
from .protocol import RequestType, Status


def start_keep_alive(link: LeaderLink, session: Session, session_timeout_s: float,
                     stop_queue: SimpleQueue[None]) -> None:
    """Starts a daemon thread that runs until `stop_queue` has an item or `session` expires.

    Only that thread may use `link`, so it never delays the application's calls.
    """
    threading.Thread(
        target=_send_keep_alives,
        args=(link, session, session_timeout_s / 4, stop_queue),
        name="flatlog-keep-alive",
        daemon=True,
    ).start()


def _wait_for_stop(stop_queue: SimpleQueue[None], timeout_s: float) -> bool:
    try:
        stop_queue.get(timeout=timeout_s)
    except Empty:
        return False
    return True


def _send_keep_alives(link: LeaderLink, session: Session, interval_s: float, stop_queue: SimpleQueue[None]) -> None:
    numbering = Session(session.id, window_size=1)
    while not _wait_for_stop(stop_queue, interval_s) and not session.is_expired:
        [completion] = Pipeline(link, numbering, RequestType.KEEP_ALIVE, [b""], interval_s).run()
        if completion.status is Status.SESSION_EXPIRED:
            session.is_expired = True
    link.disconnect()
