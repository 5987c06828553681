# N203 to N210: terminals and bills

An independent tester (a model) found these with real agents and terminals. The tests are in test_bills.py and test_three_clients.py of tests/client.

| | How it showed | Cause | Fix |
|---|---|---|---|
| N203 | A redemption by ID billed the print again, once the store had forgotten the decision | An outcome's ID counted a print | Only the decision's report counts it |
| N204 | Another user's terminal ignored the blocklist | It may not enter the state directory | **Only in part:** its status says so, with a remedy. Mode 0711 would expose store.toml's token under the shipped unit, and withholding everything would end offline decisions in every default installation |
| N205 | After a boot with a slow clock, a backlog was billed on the day of the shutdown | A time in the agent's future counted as wrong | It counts while no view has confirmed the agent's clock |
| N206 | A holdout's offline terminal printed substitutes for a capped fixed offer | | None: since K591, a holdout substitutes whenever it cannot print its fixed offer |
| N207 | Prompt redemptions of an offline terminal counted as late | The delay ran until the report | It ends at the terminal's time |
| N208 | A restored `store.sqlite3` continued the day's series | The marker was still valid | Each process has its own series (K428) |
| N209 | A shortened request lost capped offers | The ranking does not list them | It has `capped_offer_ids` |
| N210 | On a slow link the Node.js terminal never got a recall | Its timeout covered the whole reply | A background request's timeout restarts with each part |
