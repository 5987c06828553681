"""Errors whose message is written for the user."""


class FedbanditError(Exception):
    """Base class of every expected error. The command line prints it without a traceback."""


class ConfigurationError(FedbanditError):
    """A configuration file or option is invalid."""


class InputError(FedbanditError):
    """An input file or argument is invalid."""


class ProtocolError(FedbanditError):
    """A message is malformed, too large or of an unsupported format version."""


class StorageError(FedbanditError):
    """Stored state cannot be read or written, is damaged, or has an unsupported format version."""


class RecallDeferredError(FedbanditError):
    """An operator's recall is durable and need not be repeated, but must not be reported as being in effect."""
