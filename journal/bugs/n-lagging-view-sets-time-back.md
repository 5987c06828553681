# A view that lagged by just over 5 s set a store's time back by all of it

- **Found by** an independent tester (a model) of the clients, as a lead: one fault run served an offer 0.35 s after its end.
- **Symptom.** After an outage of 150 s and a view that lagged by 5.4 s, a store with a right clock ended offers 5.4 s late.
  Later views leave an error of their own lag, which fits the tester's run. That run was not repeated.
- **Cause.** Within the range that drift explains, the store took the view's time, although logged time may lag by 5 s.
- **Fix.** It takes the time within those 5 s that is closest to its wall clock. The same scenario then ended offers 0.6 s late.
- **Test.** `test_lagging_view_sets_a_right_clock_back_only_to_its_bound`.
- **Cost.** A store whose clocks both run fast stays about 5 s ahead, instead of 0 to 5 s.
