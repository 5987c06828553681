# Where the time goes in the campaign of 12,000 stores

## Question

`fedbandit demo --stores 12000 --real-time --duration 900` has never run to its end on this version. Which phases take longer
than the hardware and the statistics require, what do the stores wait for, and in which phases does the regret accrue? A shared
machine cannot answer that, since the run needs 32 idle cores and over 50 GiB. One such machine can.
