# Repeated lines in the decision log, and an import that hid lost redemptions

Both were leads of independent testers (models).

- **Repeated lines.** A start searched only the log's last 256 KiB for the events that it replays. With the state on a full disk and the log on another,
  later lines pushed them out of that range. Each snapshot now saves the log's size, and the search starts there. Test: `test_restarts_on_a_full_disk_repeat_no_line_of_the_decision_log`.
- **The import** counted a redemption as already recorded when the coupon's first outcome was False. It is in no bill, and now has its own message.
  Test: `test_import_tells_refused_redemptions_from_repeated_ones`.
