# K441: an editor could erase the audit trail with 25,000 changes

- **Found by** earlier fault runs and reviews, which had recorded it as a limit.
- **Cause.** The trail keeps the newest entries.
- **Fix.** While the trail is full and its oldest entry is under 180 days old, an editor with over 1,000 entries can only pause or retire active offers.
- **Test.** `test_editor_cannot_evict_the_recent_audit_trail`.
- **Remains.** Admins are not limited. Large imports still evict the values beyond each entry's first 512 bytes. Changes of certificates and replicas have no entry.
