"""A totally ordered, durable log and the supervisor of its etcd member."""
