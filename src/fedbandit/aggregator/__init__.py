"""The second party of secure aggregation, run by another organization than the coordinator."""
