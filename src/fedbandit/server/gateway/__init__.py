"""The ingress on another machine, and its link to the replicas (journal/design/gateways.md)."""
