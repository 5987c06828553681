import asyncio
import hashlib
import subprocess
import sys
import threading

from fedbandit.server import thread_activity
from fedbandit.server.thread_activity import ThreadActivity
from tests.waiting import wait_until

IDLE_PROGRAM = """
import asyncio, threading
from fedbandit.server.thread_activity import ThreadActivity
threading.Thread(target=threading.Event().wait, daemon=True).start()
asyncio.run(ThreadActivity().wait_until_idle(1e6))
"""


def test_wait_ends_once_the_other_threads_sleep():
    """In a new process, which has no threads of other tests."""
    subprocess.run([sys.executable, "-c", IDLE_PROGRAM], check=True, timeout=120)


def test_thread_that_computes_without_the_gil_is_noticed():
    def compute_keys():
        while not is_stopped.is_set():
            hashlib.pbkdf2_hmac("sha256", b"", b"", 100_000)

    activity, is_stopped = ThreadActivity(), threading.Event()
    (thread := threading.Thread(target=compute_keys)).start()
    try:
        wait_until(lambda: not activity.is_idle())
    finally:
        is_stopped.set()
        thread.join()


def test_wait_ends_at_its_timeout_without_the_proc_file_system(monkeypatch, tmp_path):
    monkeypatch.setattr(thread_activity, "_TASKS_PATH", str(tmp_path / "missing"))
    activity = ThreadActivity()
    assert not activity.is_idle()
    asyncio.run(activity.wait_until_idle(0.01))
