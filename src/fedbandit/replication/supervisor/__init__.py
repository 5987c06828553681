"""Decides when the local etcd member may start, and replaces it when its disk is unusable."""
