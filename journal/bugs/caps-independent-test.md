# Two ways to exceed a print cap, and six to waste one

An independent test found them by reading the code. Each has a test in `test_cap_restores.py`, `test_grant_recipients.py` or
`test_cap_delivery.py` that failed first.

| Symptom | Cause | Fix |
|---|---|---|
| 60 prints of a cap of 30, on real processes | After a restore without disks, the replicas wrote new copies of the settings, and the stores' cursors moved on. A second restore trusted those copies | A copy from a suspended epoch names the replicas whose earlier copies it includes, and none once a store has shown a lost round |
| An offer returned from the archive with a cap of 20, and was printed 214 times | The coordinator had forgotten the grant. The store expired quotas only when the catalogue changed, and after marking the returned offer as listed | A quota has its offer's number, which an archived offer loses |
| The first store to connect got a whole tranche after a holiday | Silence was measured from the present | It is measured from the median store's last contact |
| The same after a restore, or after the campaign's end | The tranche was final at once, so it omitted the stores without a claim | Stores get up to 12 hours to claim, and a past end counts as none |
| Holdouts with fixed offers took quotas: 98 prints of 200 | Only the other design of the holdout was excluded | They are excluded if fixed offers cover the offer's period |
| A flyer that repeated an ID and its cap was never printed | A cap is a total for the ID | It is refused. Starting a new budget instead would print more than was funded if the dates were only corrected |
| Five power cuts after closing time left 4 prints of 30 | Each lost a lease of 8 | An idle lease shrinks to 1, which gives 25. Smaller leases for small quotas would take an fsync for each checkout |
| A retirement after 30 days without a change dropped the quota | The retention started at the last change | Each view renews it |

Not fixed: with both caps and fewer redemptions than stores, print quotas go to stores that cannot use them. Weighing prints by the
redemption quotas fails for a tranche with few redemptions or none. A `chmod` of the marker forfeits all quotas, because it looks like a restore.
