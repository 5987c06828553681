"""One chain under load, from a pilot on one replica to an upgraded cluster with gateways."""
