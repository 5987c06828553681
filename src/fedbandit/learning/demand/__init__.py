"""The value of evidence, and the shared decisions that the chain asks for."""
