"""The store's side of the protocol with the coordinator."""
