"""The files of a store's state directory."""
