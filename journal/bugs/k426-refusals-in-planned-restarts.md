# K426: planned restarts refused uploads

- **Found by** the lifecycle test.
- **Cause.** A worker refused every request after its last hold had ended, and a gateway listened before it had a link.
- **Fix.** A stopping worker drops new connection attempts, and serves the connected stores until none has sent a request for 0.4 s. A gateway listens only after
  its first attempts to link.
- **Remains.** A client that keeps one connection busy for those 2 s, such as a load balancer's pool, is then refused and retries.
  An expected failure shows it. To try: `Connection: close` on the last responses.
- **Test.** `tests/server/test_closing.py`.
- **Cost.** A stop takes 0.4 to 2 s longer, and a store whose SYN is dropped hedges after 0.2 s.
