"""A campaign on a real cluster and a fleet, with its audit and report."""
