# Where the time goes in a storm and in a recall of 120,000 stores

## The question for separate machines

One machine of 32 cores cannot answer issue 37's rows on goodput and latency. The load generator takes 0.6 to 1.2 ms an exchange and the servers
about as much, so 40,000 exchanges in a second need 60 cores or more. The host of the machine that we had also withheld 20% to 53% of its CPUs.

1. Does goodput grow with the gateways, and up to 50,000 a second?
2. What is the p99 of 40,000 stores in one second, 80 ms away, beside 120,000 holds? And when the leader, or a gateway with 40,000 holds, loses power in it?
3. What is the p99 of a recall to those 120,000?

The test network carries about 4,000 exchanges a second for each machine, whatever its cores (storm-throughput.md). The smallest cluster for
50,000 is thus 16 gateways of 4 cores, 3 replicas of 8, and 24 generators of 4.
