"""The admin API, the dashboard and the metrics of a replica."""
