"""A prototype of `fedbandit gateway`: the replicas' own ingress, on another machine (journal/design/gateways.md)."""
