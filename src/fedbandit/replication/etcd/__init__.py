"""One etcd member: its process, its files, its API and the log that it stores."""
