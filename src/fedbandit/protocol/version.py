"""The version of both distributions."""

VERSION = "0.5.0"
