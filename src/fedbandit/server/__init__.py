"""The processes of one replica, for any replicated service: HTTPS ingress workers and the core that they feed."""
