# Learned addresses and gateways: an independent test

An independent tester (a model) read the code behind the promises about gateways, addresses and draining, and ran it on real processes.

| Find | How it showed | Fix |
|---|---|---|
| **A wrong list stranded a store for good** if the URLs of its `store.toml` were dead. That is the normal state after replicas move, or after a pilot's site is lost | The store accepted the list through its last working URL, and dropped that URL. No view arrived in 120 s | The URL that delivered the last view stays in the rotation, and is saved with the view |
| **Learned names without a DNS answer stalled each new connection,** with no hold open for a recall | Waiting for the resolver counted as progress, so no hedge started. With three names and a silent resolver, one request took 180 s | A request hedges once a second while a name is pending. It takes 3 s |
| A malformed URL failed the whole request, even as a hedge | The constructor raised | Only that attempt fails |
| A store whose disk hangs asked one URL for recalls, also if that was a revoked or draining gateway | By reading: a 503 starts no hedge | Each failure moves to the next URL |
| `status --wait` took a gateway for connected for 1 s after its exit | The documented rolling upgrade restarted the next gateway after 1.2 s, where a start took 7 s | A link that closes tells the core |
| Holds outlast a replica's restart, so their witnesses did not reach a rolled-back log | By reading: the gateway went on with heartbeats | A query whose revision is ahead of the state ends its holds |
| `certificates finish-rotation` ignored gateways with the old authority's certificate, which a new `store.toml` rejects | The command succeeded, and `status` showed nothing | It refuses until each gateway reports its newest certificate |

## Which URLs to keep

| Option | Why not |
|---|---|
| The previous list | A second wrong list replaces it |
| All earlier lists | A removed gateway would stay a last resort for ever, and receive tokens |
| Every URL of the list, not three | After a long outage, each URL that refuses costs a backoff of up to 90 s |
| **The URL that delivered the last view** | The transport must say which hedge won. A URL of `store.toml` is not saved, so that a new file replaces it |

A store that was offline while all the URLs that it knows were retired still needs a new `store.toml`.

## What held

Behind a gateway, on real processes: changed tags, moves and revocations between recalls 0.6 s apart, also while the gateway was paused or its replica
killed; and stores of 0.3.0 on a log of 0.3.0, through recalls and a restore. Of 400,000 mutated requests, none raised an error that would end a link.
A fault run through three gateways, with distributed privacy, restores and two workers each (seed 3301), had no violation in 72 faults.

The fault runs' models have about 500 bytes, so none had passed the links' caches, which start at 2,500. The harness now lowers that threshold.
