"""Workloads, the virtual-time engine, comparators and the process fleet."""
