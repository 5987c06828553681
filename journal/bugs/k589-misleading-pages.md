# K589: pages misled

Found by an independent tester (a model), in Chromium. The tests are in `tests/console/`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Old states under a live banner | The table was left out of the refresh | It refreshes with its base position, and [ignores clicks](k583-double-click-resumes.md) when a button moves | `test_refresh_updates_the_rows_and_ignores_a_click_at_the_previous_ones` |
| A long payload hid a new cap | The whole line was cut | Each value is cut, from where old and new differ | `test_saved_form_shows_its_consequences_and_every_changed_field` |
| "Show these days" dropped the segment, and its page showed the chain's gain unlabelled | The form lacked the field | A hidden field, and a label | `test_selected_days_keep_the_segment` |
| *Over time* found nothing on an earlier campaign's days | The default campaign became the form's selection | It stays a default | `test_days_of_an_earlier_campaign_are_found_from_the_first_page` |
| Lines across days without a campaign | Only a missing value broke a line | So does a gap between recorded periods | `test_overview_chart_has_no_line_between_campaigns` |

No cost: the refresh already fetched the whole page.
