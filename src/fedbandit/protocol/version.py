"""The version of both distributions."""

VERSION = "0.3.0"
