"""Python imports this at the start of every process that `benchmarks.storm.tracing run` has started."""

from benchmarks.storm.tracing import install_tracing

install_tracing()
