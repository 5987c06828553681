# Where the time goes in a recall to 120,000 stores

`python -m benchmarks.propagation.flyer`: 64 segments, 600 offers with tags, caps and payloads, three replicas with four workers each on 15 of 32 EPYC cores.
So a worker has 10,000 holds and one core. The limit is 0.24 s, for writes of 30 µs on 15 cores, or 0.3 s on the workers' 12. The runs below connected 700 stores a second
for each of the generator's cores instead of 400, and waited 7 s after the kill instead of 10, to be shorter.

## The generator was most of the old figures

With the kernel's receive timestamps and 10,000 stores for each of its cores, a recall reached the sockets in 0.47 s, and the generator read it 0.7 to 0.9 s later.
It spent a task, three timers and a hedging state on each hold, and a garbage collection stopped it for half a second. After a kill, its first store was back after 3.5 s.

| Change to the generator | Why the servers see a real store |
|---|---|
| A reply counts when it reaches the socket | |
| A held reply is processed at the store's next snapshot | The client sends nothing before it |
| No task or hedge for a hold on an open connection, and no garbage collection | The client never hedges that |
| It polls its sockets every 3 ms | Waking it took 13% of a worker's time, and a store on another machine needs no waking |
| It reconnects when it returns to its first URL | The client does, and the generator did not |

Its event loop now lags by 0.03 to 0.08 s in a recall, which delays only the next holds. In the other scenarios it lags by up to 0.4 s, so those figures are upper bounds.

## Before and after

Three alternating runs with this generator, in seconds from the acknowledgement. One of the nine new recalls met a model, and is counted with those.

| | First | Half | 90% | p99 | All | Slowest upload |
|---|---|---|---|---|---|---|
| A recall, 0.4.0 | 0.19-0.57 | 0.50-0.99 | 0.83-1.36 | 0.98-1.53 | 1.06-1.57 | 0.31-0.62 |
| Now | 0-0.09 | 0.18-0.37 | 0.35-0.59 | 0.45-0.70 | 0.51-0.75 | 0.25-0.36 |
| While a model spreads, 0.4.0 | 0 | 0.65-0.68 | 1.23-1.44 | 1.57-1.74 | 1.77-1.84 | 0.40-0.62 |
| Now, four recalls | 0 | 0.16-1.00 | 0.72-1.74 | 1.21-2.01 | 1.96-2.32 | 0.24-0.40 |
| 0.3 s after another, 0.4.0 | 0-0.25 | 0.66-1.06 | 1.04-2.18 | 1.21-3.00 | 1.25-3.61 | |
| Now | 0.13-0.19 | **1.40-1.55** | 2.22-2.29 | 2.53-2.80 | 3.30-3.42 | |
| The killed leader's 40,000 stores, from the kill, 0.4.0 | 0.12-0.21 | 1.46-1.58 | 2.35-2.43 | 2.59-2.83 | 3.42-3.53 | |
| Now; the worst run met a model | 0.18-0.22 | 1.57-2.20 | 2.51-3.66 | 2.77-4.27 | 3.45-5.12 | |

| Until 90% of a recall, in cores of 15 | Workers | The replicas' cores | Idle |
|---|---|---|---|
| 0.4.0 | 5.8-8.6 | 1.0-1.7 | 28%-47% |
| Now | 9.2-10.4 of 12 | 0.2-0.9 | 21%-34% |

In 0.4.0, the workers first waited 0.2 s for the core to build 64 catalogues ([withdrawals](withdrawals.md) ended that), and then for their own limit of 25,000 writes a second.
A notice costs a worker 35 µs, of which the event loop takes 16. **The store's next hold costs about 95 µs,** so the last stores were last because the first ones held again.

Commit e0125305 was no slower than 0.4.0. With three workers and 30,000 stores, two runs against three, its recalls that met no model took 0.64 to 0.91 s against 0.92 to 1.47, and its stores were back after 2.6 and 3.3 s against 2.5 to 3.3.
Once, an upload took 2 s in the first round of grants.

## The changes

1. A worker handles holds in batches of 200, notices first, and starts the next batch when its HTTPS thread is idle. Uploads bypass the batches.
2. If the notices take over 0.05 s, each asks its store to hold again only after the last. The store then skips at most one snapshot.
3. A hold that waits for the core keeps its ticket, so a notice overtakes it. New holds alternate with ended ones, so a store that has a model soon has a ticket again.
4. A connection between two holds no longer counts as busy. Over 900 of them had cut the accept queue to 2.

These runs had three workers with 10,000 holds each, on a shared machine. **They are too few and too noisy to rank the small changes.** Change 4 was not timed by itself.

| One change left out | A recall without a model, p99, s | While a model spreads | Slowest upload |
|---|---|---|---|
| None, three runs | 0.27-0.51 | 1.12-1.65 | 0.22-0.36 |
| Waiting for the HTTPS thread, one run | 0.43 | 1.36 | 0.25-0.36 |
| The pause, one run | 0.51-0.59 | 1.28 | 0.20-0.37 |
| The queued ticket, one run | 0.55, and 1.53 in a round of grants | 1.37 | 0.16-0.35 |
| Alternating, three runs | 0.38-0.89 | 1.33-1.78 | 0.20-0.43 |

At full size, before the pause and the generator's polling, batches for all holds gave a p99 of 0.70 to 0.79 s and uploads of 0.15 to 0.20 s. A fixed 40,000 writes a second gave 0.66 and 0.43 s.
Later runs did not repeat those upload times. The batches changed in between, and the cause was not isolated.

## What failed

| Option | Result |
|---|---|
| Only a higher fixed rate | The HTTPS thread's queue grows, and uploads wait in it |
| granian's callbacks as the feedback | A write that fits its channel calls none. So the worker reads the thread's state from /proc |
| Deferring only the event loop's part of the next holds | No gain for the recall: the other half runs in granian's threads |
| A pause of 0.25 s | No gain. It must last until the last notice |
| Batches of 100 for the holds | Uploads of 0.19 to 0.52 s, and a slower second recall |
| Huge pages for the workers' heaps | No gain |
| Spreading a model over 20 s | Not built. It would improve the p99, but each store would be without a hold for just as long |

Wrong guesses: that an idle machine would make a worker's costs a third lower, and that a faster first recall would not slow the second.

## What stands in the way

| Missed | Measurement | Next |
|---|---|---|
| 0.5 s, in five of nine recalls | The workers compute on 10 of their 12 cores | Fewer holds for each worker |
| A recall behind a model or another recall | After any reply, a store sends nothing until its next snapshot, up to 0.9 s later, which hides the timing of its work. Then each needs a request and a reply from the core, and the workers use 10 of 12 cores | Keep the response open after a notice, and send later notices on it. That changes the client's transport and every checker that pairs requests with replies |
| The second recall's median is slower than in 0.4.0 | In two runs of 0.4.0, a third and all of the stores got both recalls in one reply, and in the other the second command was acknowledged 0.2 s later. Now each gets two replies. The pause may add to it, which was not isolated | The same |
| Uploads within 0.2 s | 10,000 holds of 95 µs arrive within 0.9 s. Half of that work cannot be deferred | The same |
| 3 s after a kill, if a model spreads too | The eight remaining workers use 7 cores. Without a model they meet it, as 0.4.0 does. A whole run has 4,900 to 18,500 timeouts, against 8,800 to 72,800, including the first contacts | Cheaper handshakes |
