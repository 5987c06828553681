# K84: the first connection stalled decisions on a slow disk

- **Found by** an independent tester (a model) of the clients.
- **Cause.** TLS imported the IDNA codec, whose extension module loads while the GIL is held.
- **Fix.** It is imported with the client.
- **Test.** `test_transport.py` fails on any import from the disk between `open` and the first acknowledgement.
- **Measured again.** Under storms of 4,000 stores on three overloaded cores, the slowest of 88,266 decisions took 0.31 s, not 1.5 to 4.4 s.
  Only 26 of those stores were real clients; the others were a load generator. In the demo with 12,000 real stores, none of 27 million decisions stalled for over 1 s, apart from waits for a core.
- **Cost.** One more module in the client's import.
