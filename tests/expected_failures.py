"""Support for tests that are marked `xfail(raises=AssertionError)`."""

from contextlib import contextmanager


@contextmanager
def guard_setup():
    """Convert an `AssertionError` into a `RuntimeError`, so that only the test's final assertion can be its xfail."""
    try:
        yield
    except AssertionError as error:
        raise RuntimeError("an assertion failed during the setup of an expected failure") from error
