# A small holdout's interval is too narrow

**Found by:** an independent tester (a model) of the reports.

**How it showed:** With 40 to 100 stores at the default share, the 95% interval covered the gain in 84% to 91% of the draws.

**Cause:** When the two holdout stores are similar by chance, their variance is too low, and Satterthwaite's degrees of freedom rise to the other group's.

**Fix:** The degrees of freedom are at most those of the smaller group.

**Test:** `test_interval_of_two_or_four_stores_is_not_too_narrow`.

**Cost:** A small holdout has a wider interval.
