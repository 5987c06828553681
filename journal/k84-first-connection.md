# K84: the first connection stalled decisions on a slow disk

- **Found by** an independent tester (a model) of the clients.
- **Cause.** TLS imported the IDNA codec, whose extension module loads while the GIL is held.
- **Fix.** It is imported with the client.
- **Test.** `test_transport.py` fails on any import from the disk between `open` and the first acknowledgement.
- **Not examined.** The stalls of 1.5 to 4.4 s in a storm of 4,000 stores were not measured again.
